package dev.leasehold.script.legacy;

import com.oracle.truffle.api.CallTarget;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.js.nodes.control.AbstractAwaitNode;
import com.oracle.truffle.js.nodes.control.AwaitResumeNode;
import com.oracle.truffle.js.runtime.objects.AsyncContext;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PromiseReactionRecord;
import dev.leasehold.script.graal.PrivateFields;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;

/** Replaces the promise jobs of a rerun that unwinds with rejections. */
public final class JobFilter {
  private static final HiddenKey ASYNC_TARGET = findAwaitKey("ASYNC_TARGET");
  private static final HiddenKey ASYNC_CONTEXT = findAwaitKey("ASYNC_CONTEXT");
  private static final HiddenKey ASYNC_GENERATOR = findAwaitKey("ASYNC_GENERATOR");

  private final Realm realm;
  private final CleanupTracker tracker;
  private final AwaitResumeNode awaitRejecter;

  JobFilter(Realm realm, CleanupTracker tracker) {
    this.realm = realm;
    this.tracker = tracker;
    awaitRejecter = realm.adoptNode(AwaitResumeNode.create(true));
  }

  private static HiddenKey findAwaitKey(String name) {
    return (HiddenKey) PrivateFields.findField(AbstractAwaitNode.class, name).get();
  }

  /**
   * Returns whether the job must run.
   *
   * @param reaction the job's {@link PromiseReactionRecord}, or any other value if it has none
   */
  public boolean admitJob(Object reaction, Object argument) {
    if (!tracker.isRerun()) {
      return true;
    }
    if (!(reaction instanceof PromiseReactionRecord record) || record.getHandler() == null) {
      tracker.beginJob(AsyncContext.empty());
      return true;
    }
    Object error = tracker.beginJob(record.getHandler().asyncContextSnapshot());
    Object callback = record.getHandler().callback();
    if (error == null) {
      return true;
    } else if (callback instanceof JSObject function
        && JSDynamicObject.getOrNull(function, ASYNC_TARGET) instanceof CallTarget target) {
      if (record.isFulfill() && tracker.closesIterators()) {
        tracker.loopNodes.replacedOutcome = new AsyncLoopNodes.ReplacedOutcome(argument, error);
      }
      try {
        awaitRejecter.execute(
            target,
            JSDynamicObject.getOrNull(function, ASYNC_CONTEXT),
            JSDynamicObject.getOrNull(function, ASYNC_GENERATOR),
            error);
      } finally {
        tracker.loopNodes.replacedOutcome = null;
      }
      return false;
    } else if (record.isFulfill() && CleanupCallbacks.isScriptCallback(realm, callback)) {
      Values.callFunction(record.getCapability().getReject(), Values.UNDEFINED, error);
      return false;
    }
    return true;
  }
}
