package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallResponse;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** One in-memory shard leader that answers the methods of {@link TestWorlds} itself. */
public final class FakeStore implements Network, Connection {
  private final Map<CallKey, Long> digests = new HashMap<>();
  private EventLoop loop;
  private Connection.Listener listener;
  private long linkId;
  private long eventCount;

  /** The targets of the calls that have run since {@link #staleSettingsListener} was set. */
  final List<String> calledObjectIds = new CopyOnWriteArrayList<>();

  /** If set, settings version 1 is outdated, and this runs after each such verdict. */
  volatile Runnable staleSettingsListener;

  @Override
  public void connect(String address, EventLoop clientLoop, Connection.Listener clientListener) {
    loop = clientLoop;
    listener = clientListener;
    loop.execute(() -> listener.onOpened(this));
    sendToGateway(
        new LinkMessage.Welcome(
            Frame.PROTOCOL_VERSION, "test", ShardMap.createUniform(1, false), List.of(address)));
    sendToGateway(new LinkMessage.LeaderAnnouncement(1));
  }

  /** Emits the next event of {@code orc/1}, and returns once it has its number. */
  public void emitEvent(String name, String dataJson) {
    emitEvents(name, List.of(dataJson));
  }

  /** Sends the events in one message. */
  public void emitEvents(String name, List<String> dataTexts) {
    CompletableFuture.runAsync(
            () ->
                sendToGateway(
                    new GatewayMessage.Results(
                        List.of(),
                        dataTexts.stream()
                            .map(
                                json ->
                                    ObjectEvent.CODEC.encode(
                                        new ObjectEvent(name, json.getBytes(UTF_8))))
                            .map(
                                payload -> new GatewayMessage.Event("orc/1", ++eventCount, payload))
                            .toList())),
            loop)
        .join();
  }

  @Override
  public void send(byte[] bytes) {
    Frame frame = Frame.CODEC.decode(bytes);
    linkId = frame.linkId();
    if (frame.message() instanceof GatewayMessage.Calls calls) {
      sendToGateway(
          new GatewayMessage.Results(
              calls.requests().stream().map(this::answerCall).filter(Objects::nonNull).toList(),
              List.of()));
    } else if (frame.message() instanceof GatewayMessage.Subscribe request) {
      sendToGateway(
          new GatewayMessage.Subscribed(
              request.requestId(), request.objectId(), eventCount, List.of()));
    }
  }

  @Override
  public long getUnsentBytes() {
    return 0;
  }

  @Override
  public void close() {}

  private CallResponse answerCall(CallRequest call) {
    if (staleSettingsListener != null && call.settingsVersion() == 1) {
      loop.execute(staleSettingsListener);
      return new CallResponse(call.requestId(), Verdict.STALE_SETTINGS, new byte[0]);
    }
    Verdict verdict = chooseVerdict(call);
    if (verdict != Verdict.REPLY) {
      return new CallResponse(call.requestId(), verdict, new byte[0]);
    }
    if (staleSettingsListener != null) {
      calledObjectIds.add(call.objectId());
    }
    ObjectReply reply =
        ObjectRequest.CODEC.decode(call.payload()) instanceof ObjectRequest.Invoke invoke
            ? runMethod(invoke)
            : new ObjectReply.Success(JsonOutput.quoteString(call.objectId()), 7);
    return reply == null
        ? null
        : new CallResponse(call.requestId(), verdict, ObjectReply.CODEC.encode(reply));
  }

  /** An object whose key names a verdict gets that verdict. */
  private Verdict chooseVerdict(CallRequest call) {
    for (Verdict verdict : Verdict.values()) {
      if (call.objectId().endsWith("/" + verdict)) {
        return verdict;
      }
    }
    if (call.mode() == GatewayMessage.CallMode.LOOKUP) {
      return Verdict.NOT_FOUND;
    }
    boolean isPermanent = CallIds.getTimestampMillis(call.key().callId()) == CallIds.PERMANENT;
    return isPermanent && digests.computeIfAbsent(call.key(), _ -> call.digest()) != call.digest()
        ? Verdict.CALL_ID_CONFLICT
        : Verdict.REPLY;
  }

  private static ObjectReply runMethod(ObjectRequest.Invoke invoke) {
    return switch (invoke.method()) {
      case "echo" -> new ObjectReply.Success(invoke.arguments(), 7);
      case "get" -> new ObjectReply.Success(JsonOutput.quoteString(invoke.subject()), 7);
      case "refuse" ->
          new ObjectReply.Failure(ErrorCode.REFUSED, "no", "too_far", invoke.arguments());
      case "fail" -> new ObjectReply.Failure(ErrorCode.SCRIPT_ERROR, "\"broken\"\nat orc.js:3");
      default -> null;
    };
  }

  private void sendToGateway(Message message) {
    byte[] frame = Frame.CODEC.encode(new Frame(0, linkId, message));
    loop.execute(() -> listener.onFrame(frame));
  }
}
