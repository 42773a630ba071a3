package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.MergedDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects what one input and its consequences on this executor do, and appends one record for each
 * object that ran. An executor reuses a single instance. See {@link TurnInput.Group}.
 */
@SuppressWarnings("ReferenceEquality") // Activations have identity.
final class TurnGroup {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  /** Only the first member keeps a large buffer. */
  private static final int MAX_RETAINED_MEMBER_BYTES = 16 << 10;

  /** A message to an object of the sender's registration, which is neither run nor logged yet. */
  record LocalMessage(
      Member sender, Activation target, @Nullable ChainRoot root, ObjectMessage message) {}

  record ReadReply(long deliveryId, byte[] reply) {}

  /** One object's part of the group. */
  static final class Member {
    final ArrayDeque<byte[]> deadLetters = new ArrayDeque<>();
    final List<ReadReply> readReplies = new ArrayList<>();
    RecordBuffer record = new RecordBuffer();
    private MergedDelta delta = new MergedDelta();
    private @Nullable Activation activation;

    Activation getActivation() {
      return requireNonNull(activation);
    }

    private long getByteCount() {
      long byteCount = record.getByteCount() + delta.getByteCount();
      return deadLetters.isEmpty()
          ? byteCount
          : byteCount + deadLetters.stream().mapToLong(letter -> letter.length).sum();
    }

    private void clearBuffers(int maxRetainedBytes) {
      record.clear();
      if (record.getCapacityBytes() + delta.getCapacityBytes() > maxRetainedBytes) {
        record = new RecordBuffer();
        delta = new MergedDelta();
      }
    }
  }

  /** The first {@link #memberCount} are in use. */
  private final List<Member> members = new ArrayList<>(List.of(new Member()));

  private final ArrayDeque<LocalMessage> localMessages = new ArrayDeque<>();
  private ByteWriter scratch = new ByteWriter();
  private int memberCount;
  private int currentIndex;

  /**
   * Whether the turns so far are in the members' buffers; otherwise the only turn is in its log.
   */
  private boolean isMerged;

  /** Begins a group with a turn of {@code activation}. */
  void begin(Activation activation) {
    memberCount = 1;
    currentIndex = 0;
    getCurrent().activation = activation;
  }

  /** Makes {@code activation} the member whose turn runs. Requires {@link #mergeTurn}. */
  void join(Activation activation) {
    for (currentIndex = 0; currentIndex < memberCount; currentIndex++) {
      if (getCurrent().activation == activation) {
        return;
      }
    }
    if (memberCount++ == members.size()) {
      members.add(new Member());
    }
    getCurrent().activation = activation;
  }

  /** Returns the member whose turn runs or ran last, or whose record is being written. */
  Member getCurrent() {
    return members.get(currentIndex);
  }

  /** Returns the number of objects whose records are not appended yet. */
  int getMemberCount() {
    return memberCount;
  }

  Activation getMember(int index) {
    return members.get(index).getActivation();
  }

  /** Takes the changes of the turn that has ended from its object, so that another can follow. */
  void mergeTurn() {
    isMerged = true;
    Member member = getCurrent();
    member.getActivation().getLog().mergeTurnData(member.record.data, member.delta);
  }

  /** Returns the size of the merged turns. */
  long getByteCount() {
    long byteCount = 0;
    for (int index = 0; index < memberCount; index++) {
      byteCount += members.get(index).getByteCount();
    }
    return byteCount;
  }

  /**
   * Returns whether a record after that of {@code activation} has a message. The shard routes
   * messages in the order of the records, so those of a further turn would overtake it.
   */
  boolean hasLoggedMessageAfter(Activation activation) {
    boolean isAfter = false;
    for (int index = 0; index < memberCount; index++) {
      Member member = members.get(index);
      if (isAfter && member.record.hasMessage()) {
        return true;
      }
      isAfter |= member.activation == activation;
    }
    return false;
  }

  void addLocalMessage(Activation target, @Nullable ChainRoot root, ObjectMessage message) {
    localMessages.addLast(new LocalMessage(getCurrent(), target, root, message));
  }

  boolean hasLocalMessage() {
    return !localMessages.isEmpty();
  }

  LocalMessage takeLocalMessage() {
    return localMessages.removeFirst();
  }

  /**
   * Adds a message of the current member to its record, after its earlier ones to {@code targets}.
   */
  void logMessage(List<String> targets, ByteWriter payload) {
    ActivationTable activations = getCurrent().getActivation().registration.getActivations();
    for (int index = 0; index < targets.size(); index++) {
      Activation target = activations.findActivation(targets.get(index));
      if (target != null) {
        logLocalMessages();
        MessageOrder.recordReceiver(target);
      }
    }
    logPayload(getCurrent(), targets, payload);
  }

  /** As {@link #logMessage}, for a {@code target} without an activation in this registration. */
  void logRemoteMessage(List<String> target, ByteWriter payload) {
    logPayload(getCurrent(), target, payload);
  }

  /** Sends {@code local} through the shard. */
  void logLocalMessage(LocalMessage local) {
    local.message().writePayload(scratch, local.root());
    MessageOrder.recordReceiver(local.target());
    logPayload(local.sender(), List.of(local.target().objectId), scratch);
    scratch.truncate(0);
  }

  private void logLocalMessages() {
    while (hasLocalMessage()) {
      logLocalMessage(takeLocalMessage());
    }
  }

  private static void logPayload(Member sender, List<String> targets, ByteWriter payload) {
    MessageOrder.recordSender(sender.getActivation());
    sender.record.addMessage(targets, payload);
  }

  /** Returns whether the first member needs a record. */
  boolean hasRecord() {
    Member first = members.getFirst();
    return isMerged
        || hasLocalMessage()
        || first.getActivation().getLog().hasUnwrittenVersion()
        || first.record.hasOutput()
        || !first.deadLetters.isEmpty()
        || !(first.record.input instanceof TurnInput.None);
  }

  /**
   * Appends the records, unless the only turn consumed and changed nothing, and sends the answers.
   */
  void complete() {
    ShardRegistration registration = getMember(0).registration;
    logLocalMessages();
    if (hasRecord()) {
      for (int index = 0; index < memberCount; index++) {
        currentIndex = index;
        appendRecords(getCurrent());
      }
      registration.completeGroup();
    }
    for (int index = 0; index < memberCount; index++) {
      Member member = members.get(index);
      for (int position = 0; position < member.readReplies.size(); position++) {
        ReadReply read = member.readReplies.get(position);
        registration.addAnswer(member.getActivation(), read.deliveryId(), read.reply());
      }
      member.readReplies.clear();
    }
    reset();
  }

  /** Appends a record that runs no script, as a group of its own. */
  void writeRecord(Activation target, int actionFlags, boolean continuesSnapshot) {
    begin(target);
    appendRecord(getCurrent(), writeData(getCurrent(), continuesSnapshot) | actionFlags);
    target.registration.completeGroup();
    reset();
  }

  /** Appends a record that restates the header and has no data, as a group of its own. */
  void writeHeaderRecord(Activation target) {
    begin(target);
    appendRecord(getCurrent(), 0);
    target.registration.completeGroup();
    reset();
  }

  /**
   * Forgets a group in which the current member has failed. The memory of the other members has
   * effects of the unsaved turns, so they are reloaded.
   */
  void discard() {
    if (memberCount > 0) {
      getMember(0).registration.discardGroup();
    }
    localMessages.clear();
    for (int index = 0; index < memberCount; index++) {
      Member member = members.get(index);
      member.delta.clear();
      member.deadLetters.clear();
      member.readReplies.clear();
      member.clearBuffers(MAX_RETAINED_MEMBER_BYTES);
      if (index != currentIndex) {
        requestRevocation(member);
      }
    }
    scratch.truncate(0);
    reset();
  }

  private static void requestRevocation(Member member) {
    Activation activation = member.getActivation();
    activation.registration.requestRevocation(activation);
    activation.registration.discardActivation(activation);
  }

  private void reset() {
    memberCount = 0;
    isMerged = false;
    if (scratch.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      scratch = new ByteWriter();
    }
  }

  private void appendRecords(Member member) {
    ObjectLog log = member.getActivation().getLog();
    if (currentIndex > 0) {
      member.record.input = TurnInput.GROUP;
    }
    if (isMerged) {
      log.completeMergedData(member.record.data, member.delta, scratch);
    }
    appendRecord(member, isMerged ? 0 : writeData(member, false));
    // A record holds one dead letter. Several handlers rarely fail in one turn.
    for (boolean needsSnapshot = isMerged && log.needsSnapshot();
        needsSnapshot || !member.deadLetters.isEmpty();
        needsSnapshot = false) {
      member.record.input = TurnInput.GROUP;
      appendRecord(member, writeData(member, false));
    }
  }

  /** Returns the snapshot flags. */
  private int writeData(Member member, boolean continuesSnapshot) {
    Activation target = member.getActivation();
    return target.isLogUnusable()
        ? 0
        : target.getLog().writeRecordData(member.record.data, scratch, continuesSnapshot);
  }

  private void appendRecord(Member member, int actionFlags) {
    Activation target = member.getActivation();
    RecordBuffer record = member.record;
    int flags = target.isLogUnusable() ? target.getStoredStatusFlags() : target.getStatusFlags();
    record.wakeTimeMillis =
        target.isLogUnusable()
            ? target.getStoredWakeTimeMillis()
            : target.getLog().getWakeTimeMillis();
    record.epoch = target.epoch;
    record.version = target.advanceRecordVersion(flags, record.wakeTimeMillis);
    record.release = target.getRecordReleaseNumber();
    record.flags = flags | actionFlags;
    record.deadLetter = member.deadLetters.pollFirst();
    if (target.indexKeys != null) {
      record.indexKeys = target.indexKeys.takeUnwrittenKeys();
    }
    target.registration.appendRecord(target.objectId, record);
    member.clearBuffers(currentIndex == 0 ? MAX_RETAINED_BUFFER_BYTES : MAX_RETAINED_MEMBER_BYTES);
  }
}
