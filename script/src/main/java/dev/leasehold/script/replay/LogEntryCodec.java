package dev.leasehold.script.replay;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.legacy.LegacyInputCodec;
import dev.leasehold.script.legacy.StoredRerun;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The format of a {@link LogEntry}: a type byte and its fields. It is written out, not derived with
 * {@link Codec}, because reading first happens at a failover, when a derived codec's method handles
 * are still cold.
 */
public final class LogEntryCodec {
  private static final Codec<Failure> FAILURE_CODEC = Codec.of(Failure.class);
  private static final HandlerKind[] HANDLER_KINDS = HandlerKind.values();

  private static final int CHANGE = 0;
  private static final int STATE_VERSION = 1;
  private static final int LEGACY_SUSPENSION = 2;
  private static final int HANDLER_STEP = 3;
  private static final int FINISH = 4;
  private static final int STOP = 5;
  private static final int SUSPENSION = 6;
  private static final int DEFERRAL = 7;
  private static final int USED_HANDLER_ID = 8;
  private static final int CANCELLATION = 9;

  private static final int START = 0;
  private static final int RESOLVE = 1;
  private static final int REJECT = 2;
  private static final int PLAN = 3;
  private static final int COMMIT = 4;

  /** The types in between are those of {@link LegacyInputCodec}. */
  private static final int TERMINATE = 11;

  private static final int COMMIT_WITH_RESULTS = 12;

  private static final int NUMERIC = 0;
  private static final int IDS = 1;
  private static final int INVALID_ARGUMENT = 2;
  private static final int CHECKSUM = 3;
  private static final int REJECTIONS = 4;
  private static final int GENERATION = 5;

  /** Exceeds the type bytes, numbers and lengths of any entry. */
  private static final int MAX_FIXED_BYTES = 64;

  private static final int MAX_NUMERIC_BYTES = 11;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private LogEntryCodec() {}

  public static void writeEntry(ByteWriter output, LogEntry entry) {
    if (entry instanceof LogEntry.Change change) {
      output.writeByte(CHANGE);
      output.writeBytes(change.changes());
    } else if (entry instanceof LogEntry.Suspension suspension) {
      writeHeader(
          output, suspension.isLegacy() ? LEGACY_SUSPENSION : SUSPENSION, suspension.handlerId());
      output.writeInt(suspension.release());
      writeInvocation(output, suspension.invocation());
      output.writeBytes(suspension.attachment());
    } else if (entry instanceof LogEntry.HandlerStep step) {
      writeStep(output, step);
    } else if (entry instanceof LogEntry.Finish finish) {
      writeHeader(output, FINISH, finish.handlerId());
    } else if (entry instanceof LogEntry.UsedHandlerId used) {
      writeHeader(output, USED_HANDLER_ID, used.handlerId());
    } else if (entry instanceof LogEntry.Deferral deferral) {
      writeHeader(output, DEFERRAL, deferral.handlerId());
      output.writeInt(deferral.inputs().size());
      deferral.inputs().forEach(input -> writeInput(output, input));
    } else if (entry instanceof LogEntry.Cancellation cancellation) {
      writeHeader(output, CANCELLATION, cancellation.handlerId());
      output.writeBoolean(cancellation.isPending());
    } else if (entry instanceof LogEntry.Stop stop) {
      writeHeader(output, STOP, stop.handlerId());
      FAILURE_CODEC.write(output, stop.failure());
    } else {
      writeHeader(output, STATE_VERSION, ((LogEntry.StateVersion) entry).version());
    }
  }

  /** Returns an upper bound for the length of {@code entry}, without encoding a usual one. */
  public static int estimateMaxBytes(LogEntry entry) {
    if (entry instanceof LogEntry.Change change) {
      return MAX_FIXED_BYTES + change.changes().length;
    } else if (entry instanceof LogEntry.Finish) {
      return MAX_FIXED_BYTES;
    } else if (entry instanceof LogEntry.Suspension suspension) {
      Invocation invocation = suspension.invocation();
      return MAX_FIXED_BYTES
          + suspension.attachment().length
          + invocation.arguments().length
          + estimateMaxBytes(invocation.name())
          + estimateMaxBytes(invocation.caller())
          + estimateMaxBytes(invocation.callId());
    } else if (entry instanceof LogEntry.HandlerStep step && isUsualStep(step)) {
      return MAX_FIXED_BYTES
          + MAX_NUMERIC_BYTES * step.observations().size()
          + step.changes().length
          + (step.input() instanceof StepInput.Resolve resolve ? resolve.result().length : 0);
    }
    ByteWriter output = new ByteWriter();
    writeEntry(output, entry);
    return output.size();
  }

  private static int estimateMaxBytes(@Nullable String text) {
    return text == null ? 0 : MAX_UTF8_BYTES_PER_CHAR * text.length();
  }

  private static boolean isUsualStep(LogEntry.HandlerStep step) {
    for (int index = 0; index < step.observations().size(); index++) {
      if (!(step.observations().get(index) instanceof Observation.Numeric)) {
        return false;
      }
    }
    return step.input() instanceof StepInput.Start || step.input() instanceof StepInput.Resolve;
  }

  public static LogEntry readEntry(ByteReader input) {
    int type = input.readByte();
    return switch (type) {
      case CHANGE -> new LogEntry.Change(input.readBytes());
      case STATE_VERSION -> new LogEntry.StateVersion(input.readInt());
      case SUSPENSION, LEGACY_SUSPENSION ->
          new LogEntry.Suspension(
              input.readLong(),
              input.readInt(),
              readInvocation(input),
              input.readBytes(),
              type == LEGACY_SUSPENSION);
      case HANDLER_STEP ->
          new LogEntry.HandlerStep(
              input.readLong(),
              readInput(input),
              readObservations(input),
              input.readInt(),
              input.readBoolean(),
              input.readBytes());
      case FINISH -> new LogEntry.Finish(input.readLong());
      case USED_HANDLER_ID -> new LogEntry.UsedHandlerId(input.readLong());
      case DEFERRAL ->
          new LogEntry.Deferral(
              input.readLong(),
              Stream.generate(() -> readInput(input)).limit(input.readLength()).toList());
      case CANCELLATION -> new LogEntry.Cancellation(input.readLong(), input.readBoolean());
      case STOP -> new LogEntry.Stop(input.readLong(), FAILURE_CODEC.read(input));
      default -> throw new DecodingException("Unknown log entry type " + type);
    };
  }

  private static void writeHeader(ByteWriter output, int type, long firstField) {
    output.writeByte(type);
    output.writeLong(firstField);
  }

  private static void writeInvocation(ByteWriter output, Invocation invocation) {
    output.writeByte(invocation.kind().ordinal());
    output.writeString(invocation.name());
    output.writeBytes(invocation.arguments());
    writeOptionalString(output, invocation.caller());
    writeOptionalString(output, invocation.callId());
  }

  private static Invocation readInvocation(ByteReader input) {
    int kind = input.readByte();
    if (kind >= HANDLER_KINDS.length) {
      throw new DecodingException("Unknown handler kind " + kind);
    }
    return new Invocation(
        HANDLER_KINDS[kind],
        input.readString(),
        input.readBytes(),
        readOptionalString(input),
        readOptionalString(input));
  }

  private static void writeOptionalString(ByteWriter output, @Nullable String text) {
    output.writeBoolean(text != null);
    if (text != null) {
      output.writeString(text);
    }
  }

  private static @Nullable String readOptionalString(ByteReader input) {
    return input.readBoolean() ? input.readString() : null;
  }

  private static void writeStep(ByteWriter output, LogEntry.HandlerStep step) {
    writeHeader(output, HANDLER_STEP, step.handlerId());
    writeInput(output, step.input());
    output.writeInt(step.observations().size());
    for (int index = 0; index < step.observations().size(); index++) {
      writeObservation(output, step.observations().get(index));
    }
    output.writeInt(step.fingerprint());
    output.writeBoolean(step.hasReplied());
    output.writeBytes(step.changes());
  }

  private static void writeInput(ByteWriter output, StepInput input) {
    if (input instanceof StepInput.Start) {
      output.writeByte(START);
    } else if (input instanceof StepInput.Resolve resolve) {
      writeHeader(output, RESOLVE, resolve.operationIndex());
      output.writeBytes(resolve.result());
    } else if (input instanceof StepInput.Reject reject) {
      writeHeader(output, REJECT, reject.operationIndex());
      FAILURE_CODEC.write(output, reject.failure());
    } else if (input instanceof StepInput.Rerun(StoredRerun rerun)) {
      output.writeByte(rerun.type());
      output.writeRaw(rerun.encoded(), 0, rerun.encoded().length);
    } else if (input instanceof StepInput.Terminate termination) {
      output.writeByte(TERMINATE);
      FAILURE_CODEC.write(output, termination.failure());
      output.writeBoolean(termination.response() != null);
      if (termination.response() != null) {
        writeInput(output, termination.response());
      }
    } else if (input instanceof StepInput.Plan plan) {
      writeHeader(output, PLAN, plan.operationIndex());
    } else if (input instanceof StepInput.Commit commit && commit.callResults().length > 0) {
      writeHeader(output, COMMIT_WITH_RESULTS, commit.operationIndex());
      output.writeBytes(commit.callResults());
    } else {
      writeHeader(output, COMMIT, ((StepInput.Commit) input).operationIndex());
    }
  }

  public static StepInput readInput(ByteReader input) {
    int type = input.readByte();
    return switch (type) {
      case START -> StepInput.START;
      case RESOLVE -> new StepInput.Resolve(input.readInt(), input.readBytes());
      case REJECT -> new StepInput.Reject(input.readInt(), FAILURE_CODEC.read(input));
      case PLAN -> new StepInput.Plan(input.readInt());
      case TERMINATE ->
          new StepInput.Terminate(
              FAILURE_CODEC.read(input), input.readBoolean() ? readInput(input) : null);
      case COMMIT -> new StepInput.Commit(input.readInt(), new byte[0]);
      case COMMIT_WITH_RESULTS -> new StepInput.Commit(input.readInt(), input.readBytes());
      default -> LegacyInputCodec.readInput(input, type);
    };
  }

  private static void writeObservation(ByteWriter output, Observation observation) {
    if (observation instanceof Observation.Numeric number) {
      writeHeader(output, NUMERIC, number.value());
    } else if (observation instanceof Observation.Checksum checksum) {
      writeHeader(output, CHECKSUM, checksum.layout());
      output.writeInt(checksum.value());
    } else if (observation instanceof Observation.Rejections rejections) {
      output.writeByte(REJECTIONS);
      output.writeString(rejections.messages());
    } else if (observation instanceof Observation.Generation generation) {
      writeHeader(output, GENERATION, generation.firstOperationIndex());
      output.writeLong(generation.value());
    } else if (observation instanceof Observation.Ids ids) {
      writeHeader(output, IDS, ids.values().size());
      ids.values().forEach(output::writeString);
    } else {
      output.writeByte(INVALID_ARGUMENT);
      output.writeString(((Observation.InvalidArgument) observation).message());
    }
  }

  private static List<Observation> readObservations(ByteReader input) {
    Observation[] observations = new Observation[input.readLength()];
    for (int index = 0; index < observations.length; index++) {
      int type = input.readByte();
      observations[index] =
          switch (type) {
            case NUMERIC -> new Observation.Numeric(input.readLong());
            case IDS ->
                new Observation.Ids(
                    Stream.generate(input::readString).limit(input.readLength()).toList());
            case CHECKSUM -> new Observation.Checksum(input.readInt(), input.readInt());
            case REJECTIONS -> new Observation.Rejections(input.readString());
            case GENERATION -> new Observation.Generation(input.readInt(), input.readLong());
            case INVALID_ARGUMENT -> new Observation.InvalidArgument(input.readString());
            default -> throw new DecodingException("Unknown observation type " + type);
          };
    }
    return Arrays.asList(observations);
  }
}
