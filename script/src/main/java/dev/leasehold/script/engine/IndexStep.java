package dev.leasehold.script.engine;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.index.IndexKey;
import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.StepInput;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Runs the functions of a type's {@code indexes}, and encodes their keys. Nothing of it is logged.
 */
final class IndexStep extends Step {
  private static final Invocation INVOCATION =
      new Invocation(HandlerKind.INDEXES, "indexes", new byte[0], null, null);

  private final List<IndexManifest> indexes;
  private final ByteWriter keys = new ByteWriter(64);

  private IndexStep(
      LoggedInstance instance, Handler handler, List<IndexManifest> indexes, ScriptHost host) {
    super(instance, instance.getTree(), handler, StepInput.START, new HostAccess(host));
    this.indexes = indexes;
  }

  /** See {@link dev.leasehold.script.ScriptInstance#computeIndexKeys}. */
  static byte[] computeKeys(
      LoggedInstance instance, GraalRelease release, List<IndexManifest> indexes, ScriptHost host) {
    Handler handler = new Handler(release.getRelease().number(), INVOCATION);
    handler.continuation = new Continuation(release);
    IndexStep step = new IndexStep(instance, handler, indexes, host);
    step.run();
    if (step.failure != null) {
      throw new AbandonedStepError(step.failure.message());
    }
    step.commit();
    return step.keys.toByteArray();
  }

  @Override
  void dispatchInput() {
    List<ObjectType.EntryPoint> functions = getType().indexes;
    Object state = getState();
    IndexKeys.beginKeys(keys);
    for (int index = 0; index < functions.size(); index++) {
      int keyOffset = IndexKeys.beginKey(keys, indexes.get(index).id());
      try {
        writeKey(functions.get(index).call(state, null), keyOffset);
      } catch (RuntimeException error) {
        keys.truncate(keyOffset);
        reportError(indexes.get(index).name(), error);
      }
      IndexKeys.endKey(keys, keyOffset);
    }
  }

  private void writeKey(Object key, int keyOffset) {
    if (Values.isAbsent(key)) {
      return;
    }
    Object[] parts = IndexFunctions.listParts("A key", key);
    for (Object part : parts) {
      IndexKey.writePart(keys, IndexFunctions.convertPart("A key", part));
    }
    if (keys.size() - keyOffset > IndexKey.MAX_BYTES) {
      throw Values.createRangeError(
          "A key has %d bytes; the limit is %d"
              .formatted(keys.size() - keyOffset, IndexKey.MAX_BYTES));
    }
  }

  private void reportError(String indexName, RuntimeException error) {
    Execution.checkStopped(release.realm);
    Object thrown = ScriptErrors.getThrownValue(error);
    if (thrown == null) {
      throw error;
    }
    hostAccess.log(
        ScriptLogEntry.SCRIPT_ERROR,
        "indexes.%s omits the object: %s"
            .formatted(indexName, release.failures.toFailure(this, thrown, error).message()));
  }

  @Override
  void takeOutcome() {}

  @Override
  long observeSample(ToLongFunction<ScriptHost> getter) {
    throw Values.createTypeError(
        "An index must depend on the state alone, not on the time or random numbers");
  }
}
