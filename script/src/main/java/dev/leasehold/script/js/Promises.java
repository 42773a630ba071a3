package dev.leasehold.script.js;

import com.oracle.truffle.js.nodes.promise.FulfillPromiseNode;
import com.oracle.truffle.js.nodes.promise.RejectPromiseNode;
import com.oracle.truffle.js.runtime.JSAgent;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.PromiseRejectionTracker;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Creates and settles promises, runs their jobs, and tracks the rejections of the current step. */
public final class Promises {
  private final Realm realm;
  private final FulfillPromiseNode fulfillNode;
  private final RejectPromiseNode rejectNode;
  private final Deque<?> jobs;
  private final List<JSPromiseObject> rejections = new ArrayList<>();

  public Promises(Realm realm) {
    this.realm = realm;
    fulfillNode = realm.nodeParent.adoptNode(FulfillPromiseNode.create(realm.context));
    rejectNode = realm.nodeParent.adoptNode(RejectPromiseNode.create(realm.context));
    jobs = findJobQueue(realm.jsRealm.getAgent());
    realm.context.setPromiseRejectionTracker(
        realm.jsRealm.getAgent(),
        new PromiseRejectionTracker() {
          @Override
          public void promiseRejected(JSDynamicObject promise, Object value) {
            rejections.add((JSPromiseObject) promise);
          }

          @Override
          public void promiseRejectionHandled(JSDynamicObject promise) {}

          @Override
          public void promiseRejectedAfterResolved(JSDynamicObject promise, Object value) {}

          @Override
          public void promiseResolvedAfterResolved(JSDynamicObject promise, Object value) {}
        });
  }

  /**
   * GraalJS has no method that discards jobs, and those of a failed step must not run in another
   * object's step.
   */
  private static Deque<?> findJobQueue(JSAgent agent) {
    try {
      var field = JSAgent.class.getDeclaredField("promiseJobsQueue");
      field.setAccessible(true);
      return (Deque<?>) field.get(agent);
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException(
          "This version of GraalJS has no JSAgent.promiseJobsQueue", error);
    }
  }

  public static boolean isPromise(Object value) {
    return value instanceof JSPromiseObject;
  }

  public static boolean isPending(Object value) {
    return value instanceof JSPromiseObject promise && JSPromise.isPending(promise);
  }

  public static boolean isRejected(Object value) {
    return value instanceof JSPromiseObject promise && JSPromise.isRejected(promise);
  }

  public static boolean isHandled(Object promise) {
    return ((JSPromiseObject) promise).isHandled();
  }

  /**
   * Returns the value or reason of a settled promise, marking it as handled, and any other value
   * unchanged.
   */
  public static Object takeOutcome(Object value) {
    if (value instanceof JSPromiseObject promise) {
      promise.setIsHandled(true);
      return promise.getPromiseResult();
    }
    return value;
  }

  public Object createPromise() {
    JSPromiseObject promise = JSPromise.create(realm.context, realm.jsRealm);
    promise.allocatePromiseReactions();
    return promise;
  }

  public void fulfill(Object promise, Object value) {
    fulfillNode.execute((JSPromiseObject) promise, value);
  }

  public void reject(Object promise, Object reason) {
    rejectNode.execute((JSPromiseObject) promise, reason);
  }

  public void runJobs() {
    for (Object job = jobs.pollLast(); job != null; job = jobs.pollLast()) {
      JSFunction.call(JSArguments.createZeroArg(Undefined.instance, job));
    }
  }

  /**
   * Returns the promises that this step rejected and that have no handler. Valid until {@link
   * #endStep}.
   */
  public List<?> getUnhandledRejections() {
    if (!rejections.isEmpty()) {
      rejections.removeIf(JSPromiseObject::isHandled);
    }
    return rejections;
  }

  public void endStep() {
    jobs.clear();
    rejections.clear();
  }
}
