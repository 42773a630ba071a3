package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardObserver;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredCallKey;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.util.List;

/**
 * Connects the components that serve a shard during one term: it passes them the messages of client
 * links and the effects of committed entries.
 *
 * <p>None of their state is replicated. The next leader rebuilds it from what gateways, executors
 * and other shards send again.
 */
public final class ShardLeader implements Leader, ShardObserver {
  private static final int OUTAGE_REPORT_INTERVAL_MILLIS = 1_000;

  private final LeaderTerm term;
  private final Preloader preloader;
  private final Placement placement;
  private final WorkerSessions sessions;
  private final LeaseMonitor leases;
  private final TimerScanner timers;
  private final PendingCalls pendingCalls;
  private final CallDispatcher calls;
  private final Backpressure backpressure;
  private final MessageRouter messages;
  private final BatchSequencer batches;
  private final ChannelSender sender;
  private final ChannelReceiver receiver;
  private final EventPublisher events;
  private final CutService cuts;
  private final RequestHandler requests;
  private final LeaderMetrics metrics;
  private final ClusterRouter router;
  private final Runnable stopCallback;

  public ShardLeader(
      ShardContext context, ShardState state, ReplicatedLog log, Runnable stopCallback) {
    this.stopCallback = stopCallback;
    term = new LeaderTerm(context, state, log);
    ExecutorSelector selector = new ExecutorSelector(term);
    preloader = new Preloader(term, selector);
    placement = new Placement(term, selector, preloader);
    sender = new ChannelSender(term);
    backpressure = new Backpressure(term, sender::sendMessage);
    messages = new MessageRouter(term, placement, backpressure);
    term.proposer.start(new EarlyDelivery(term, messages));
    sessions = new WorkerSessions(term);
    leases = new LeaseMonitor(term, sessions, preloader);
    timers = new TimerScanner(term, placement);
    pendingCalls = new PendingCalls(term, placement);
    calls = new CallDispatcher(term, placement, backpressure, pendingCalls);
    receiver = new ChannelReceiver(term, backpressure);
    batches = new BatchSequencer(term, receiver);
    events = new EventPublisher(state);
    cuts = new CutService(term, receiver);
    router = context.routerFactory().get();
    requests = new RequestHandler(term, placement, sessions, calls, cuts, backpressure, router);
    metrics = new LeaderMetrics(term, placement, calls);
    new Rebalancer(term, placement, selector).start();
    router.start(_ -> sender);
    term.scheduleRepeating(OUTAGE_REPORT_INTERVAL_MILLIS, this::reportChannelOutage);

    // Format version 1 has an outbox from each shard to itself, which drains without a connection.

    Link toSender = message -> sender.onMessage(context.shardId(), message);
    sender.setLink(
        context.shardId(),
        message -> receiver.prepareTransfer(toSender, (ChannelMessage.Transfer) message).run());

    for (StoredObject object : state.objects.getCachedObjects()) {
      if (object.hasPendingWork()) {
        placement.requestOwner(object);
      }
    }
  }

  private void reportChannelOutage() {
    if (!sender.hasAllLinks()) {
      var outage = new WorkerMessage.ChannelOutage(3 * OUTAGE_REPORT_INTERVAL_MILLIS);
      term.queues.getSessions().forEach(session -> session.send(outage));
    }
  }

  public void checkInvariants() {
    LeaderInvariants.checkTerm(term, placement);
  }

  public void applyProposal(byte[] entry, CommandApplier applier) {
    term.proposer.applyProposal(entry, applier);
    pendingCalls.sendReadyAnswers();
  }

  @Override
  public LinkHandler acceptLink(Link link) {
    return new ClientHandler(new ClientLink(term, link));
  }

  @Override
  public void stop() {
    term.stop();
    router.close();
    cuts.close();
    metrics.close();
    for (StoredObject object : List.copyOf(term.state.objects.getCachedObjects())) {
      object.setAttachmentIndex(0);
      object.directMessageCount = 0;
      term.state.objects.evictIfUnused(object);
    }
    stopCallback.run();
  }

  @Override
  public void onBatchApplied(Registration registration, int byteCount) {
    sessions.acknowledgeBatch(registration, byteCount);
  }

  @Override
  public void onExpired(Registration registration) {
    sessions.notifyExpiry(registration);
    leases.removeTimer(registration);
    preloader.onExpired(registration);
    batches.removeRegistration(registration);
  }

  @Override
  public void onRevoked(Registration registration, StoredObject object) {
    sessions.notifyRevocation(registration, object);
  }

  @Override
  public void onUnowned(StoredObject object) {
    pendingCalls.withdrawExpiredCalls(object);
    placement.updateUnowned(object);
    timers.addUnowned(object);
  }

  @Override
  public void onCallConsumed(StoredCallKey call, long digest) {
    pendingCalls.markConsumed(call, digest);
  }

  @Override
  public void onCallFinished(StoredCallKey call, byte[] reply) {
    pendingCalls.sendReply(call, reply);
  }

  @Override
  public void onMessageConsumed(InboxMessage message) {
    messages.removeMessage(message);
  }

  @Override
  public void beforeSpill() {
    term.directDeliveries.moveToQueues();
  }

  @Override
  public void beforeLeaseEnd(StoredObject object) {
    if (object.directMessageCount > 0) {
      term.directDeliveries.moveToQueues();
    }
  }

  @Override
  public void onStoredMessageConsumed(TurnInput.MessageId id) {
    messages.removeStoredMessage(id);
  }

  @Override
  public void onMessageSpilled(InboxMessage message) {
    messages.markStored(message);
  }

  @Override
  public void onMessageSent(int targetShardId, ChannelMessage.Envelope envelope) {
    sender.sendNewEnvelopes(targetShardId);
    backpressure.countArrival(term.state.outboxes[targetShardId], envelope);
  }

  @Override
  public void onEvent(StoredObject object, byte[] payload) {
    events.publishEvent(object, payload);
  }

  @Override
  public void onSettingsChanged() {
    term.queues
        .getSessions()
        .forEach(
            session -> session.send(new WorkerMessage.SettingsChanged(term.state.getSettings())));
    calls.admitDeferredRequests();
  }

  private final class ClientHandler implements LinkHandler {
    private final ClientLink link;

    ClientHandler(ClientLink link) {
      this.link = link;
    }

    @Override
    public Runnable prepareMessage(Message message) {
      Runnable task =
          switch (message) {
            case WorkerMessage.Batch batch -> prepareBatch(batch);
            case WorkerMessage.Renew renewal -> leases.prepareRenewal(link, renewal);
            case GatewayMessage.Calls batch -> calls.prepareRequests(link, batch.requests());
            case ChannelMessage.Transfer transfer -> receiver.prepareTransfer(link, transfer);
            default -> () -> handleMessage(message);
          };
      long preparedNanos = term.loop.getNanoTime();
      return () -> {
        term.receiveDelays.add(term.loop.getNanoTime() - preparedNanos);
        task.run();
      };
    }

    @Override
    public void onMessage(Message message) {
      prepareMessage(message).run();
    }

    private void handleMessage(Message message) {
      switch (message) {
        case ChannelMessage.Congestion congestion -> backpressure.throttleRoots(congestion.roots());
        case WorkerMessage.Attach attach -> attachExecutor(attach);
        case GatewayMessage.Subscribe subscribe -> events.subscribe(link, subscribe, term.proposer);
        case GatewayMessage.Unsubscribe unsubscribe ->
            events.unsubscribe(link, unsubscribe.objectId());
        case LinkMessage.Request request ->
            requests.handleRequest(
                ShardRequest.CODEC.decode(request.body()),
                response ->
                    link.send(
                        new LinkMessage.Response(
                            request.requestId(), ShardResponse.CODEC.encode(response))));
        default -> {
          WorkerSession session = sessions.getSession(link);
          if (session != null && session.isAttached()) {
            handleSessionMessage(session, message);
          }
        }
      }
    }

    @Override
    public void onClosed() {
      link.close();
      sessions.closeLink(link);
      receiver.closeLink(link);
      events.closeLink(link);
    }

    private void handleSessionMessage(WorkerSession session, Message message) {
      switch (message) {
        case WorkerMessage.ReadResponses answers ->
            pendingCalls.acceptAnswers(session, answers.answers());
        case WorkerMessage.Credit credit -> {
          session.addCredit(credit.objectCount(), credit.byteCount());
          term.requestFlush(placement);
        }
        case WorkerMessage.RequestAcknowledgement _ ->
            term.proposer.propose(new Command.Barrier(), _ -> term.frames.requestFrame(session));
        case WorkerMessage.Drain drain -> session.isDraining = drain.isDraining();
        default ->
            throw new DecodingException(
                "A shard does not accept " + message.getClass().getSimpleName());
      }
    }

    private Runnable prepareBatch(WorkerMessage.Batch batch) {
      PreparedCommand prepared =
          term.prepareCommand(
              new Command.Batch(
                  batch.registrationId(),
                  batch.batchNumber(),
                  batch.isResent(),
                  batch.settingsVersion(),
                  batch.records()));
      return () -> batches.submitBatch(prepared);
    }

    private void attachExecutor(WorkerMessage.Attach attach) {
      sessions.closeLink(link);
      boolean isNew = attach.registrationId() == 0;
      term.proposer.propose(
          isNew ? new Command.Register(attach.workerName()) : new Command.Barrier(),
          _ -> {
            if (!link.isClosed()) {
              sessions.openSession(
                  link,
                  isNew ? term.state.getLastRegistrationId() : attach.registrationId(),
                  attach);
            }
          });
    }
  }
}
