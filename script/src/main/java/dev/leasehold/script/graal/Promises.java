package dev.leasehold.script.graal;

import static dev.leasehold.script.Prefetch.loadHeader;

import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.nodes.access.PropertyGetNode;
import com.oracle.truffle.js.nodes.promise.CreateResolvingFunctionNode;
import com.oracle.truffle.js.nodes.promise.PromiseReactionJobNode;
import com.oracle.truffle.js.nodes.promise.PromiseResolveNode;
import com.oracle.truffle.js.runtime.JSAgent;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JobCallback;
import com.oracle.truffle.js.runtime.PromiseRejectionTracker;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.AsyncContext;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PromiseReactionRecord;
import com.oracle.truffle.js.runtime.objects.Undefined;
import com.oracle.truffle.js.runtime.util.SimpleArrayList;
import dev.leasehold.script.Prefetch;
import dev.leasehold.script.legacy.JobFilter;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and settles promises, runs their jobs, and tracks the rejections of the current step. */
public final class Promises {
  private static final int MAX_PREFETCHED_CALL_DEPTH = 3;
  private static final VarHandle FULFILL_REACTIONS =
      PrivateFields.findField(JSPromiseObject.class, "promiseFulfillReactions");
  private static final VarHandle REJECT_REACTIONS =
      PrivateFields.findField(JSPromiseObject.class, "promiseRejectReactions");

  private final Realm realm;
  private final Shape promiseShape;
  private final JSDynamicObject promisePrototype;
  private final PromiseReactionJobNode jobFactory;
  private final PromiseResolveNode promiseConverter;
  private final CreateResolvingFunctionNode resolverFactory;

  /** Null unless the realm has {@link Realm#cleanups}. */
  private final @Nullable JobFilter jobFilter;

  private final PropertyGetNode reactionReader;
  private final PropertyGetNode argumentReader;

  /**
   * GraalJS's queue, newest first. It holds its job functions and our {@link AsyncCall}s; only this
   * class runs them.
   */
  private final Deque<Object> jobs;

  private final List<JSPromiseObject> rejections = new ArrayList<>();

  public Promises(Realm realm) {
    this.realm = realm;
    JSContext context = realm.context;
    promiseShape = JSPromise.create(context, realm.jsRealm).getShape();
    promisePrototype = realm.jsRealm.getPromisePrototype();
    jobFactory = realm.adoptNode(PromiseReactionJobNode.create(context));
    promiseConverter = realm.adoptNode(PromiseResolveNode.create(context));
    resolverFactory = realm.adoptNode(CreateResolvingFunctionNode.create(context));

    reactionReader = createJobFieldReader(realm, "REACTION_KEY");
    argumentReader = createJobFieldReader(realm, "ARGUMENT_KEY");
    // GraalJS has no method that discards jobs, and those of a failed step must not run in another
    // object's step.
    @SuppressWarnings("unchecked")
    var queue =
        (Deque<Object>)
            PrivateFields.findField(JSAgent.class, "promiseJobsQueue")
                .get(realm.jsRealm.getAgent());
    jobs = queue;
    jobFilter = realm.cleanups == null ? null : realm.cleanups.instrumentPromises(queue);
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

  private static PropertyGetNode createJobFieldReader(Realm realm, String keyName) {
    HiddenKey key =
        (HiddenKey) PrivateFields.findField(PromiseReactionJobNode.class, keyName).get();
    return realm.adoptNode(PropertyGetNode.createGetHidden(key, realm.context));
  }

  /** Returns null unless {@code value} is a rejected promise. Does not mark it as handled. */
  public static @Nullable Object findRejectionReason(@Nullable Object value) {
    return value != null && isRejected(value) ? ((JSPromiseObject) value).getPromiseResult() : null;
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

  public JSPromiseObject createPromise() {
    JSPromiseObject promise =
        JSPromiseObject.create(promiseShape, promisePrototype, JSPromise.PENDING);
    // Most promises get one reaction; GraalJS would allocate space for eight.
    FULFILL_REACTIONS.set(promise, new SimpleArrayList<>(1));
    REJECT_REACTIONS.set(promise, new SimpleArrayList<>(1));
    return promise;
  }

  /** Takes a {@code value} that is not a thenable. */
  JSPromiseObject createFulfilledPromise(Object value) {
    JSPromiseObject promise =
        JSPromiseObject.create(promiseShape, promisePrototype, JSPromise.FULFILLED);
    promise.setPromiseResult(value);
    return promise;
  }

  public AsyncCall beginAsyncCall(FunctionCode code, Object function) {
    return new AsyncCall(this, code, function);
  }

  public void fulfill(Object promise, Object value) {
    settlePromise((JSPromiseObject) promise, true, value);
  }

  public void reject(Object promise, Object reason) {
    if (!isHandled(promise)) {
      rejections.add((JSPromiseObject) promise);
    }
    settlePromise((JSPromiseObject) promise, false, reason);
  }

  /** Fulfills {@code promise}, or makes it follow {@code value} if that is a thenable. */
  void resolve(JSPromiseObject promise, Object value) {
    if (value instanceof JSObject object && mayHaveThen(object)) {
      Values.callFunction(resolverFactory.execute(promise).getFirst(), Undefined.instance, value);
    } else {
      settlePromise(promise, true, value);
    }
  }

  /** Runs no script code, because only one read of {@code then} may be observable. */
  private static boolean mayHaveThen(JSObject object) {
    for (JSDynamicObject owner = object;
        owner instanceof JSObject;
        owner = owner.getPrototypeOf()) {
      if (owner instanceof JSProxyObject || owner.hasOwnProperty(JSPromise.THEN)) {
        return true;
      }
    }
    return false;
  }

  /** Makes {@code call} resume when {@code value} has settled. */
  void awaitValue(Object value, AsyncCall call) {
    JSPromiseObject promise =
        (value instanceof JSPromiseObject plain && plain.getShape().equals(promiseShape))
            ? plain
            : (JSPromiseObject)
                promiseConverter.execute(realm.jsRealm.getPromiseConstructor(), value);
    promise.setIsHandled(true);
    if (JSPromise.isPending(promise)) {
      JobCallback callback = new JobCallback(call, AsyncContext.empty());
      promise
          .getPromiseFulfillReactions()
          .addUncached(PromiseReactionRecord.create(null, callback, true));
      promise
          .getPromiseRejectReactions()
          .addUncached(PromiseReactionRecord.create(null, callback, false));
    } else {
      call.setOutcome(JSPromise.isFulfilled(promise), promise.getPromiseResult());
      jobs.push(call);
    }
  }

  private void settlePromise(JSPromiseObject promise, boolean isFulfilled, Object value) {
    var reactions =
        isFulfilled ? promise.getPromiseFulfillReactions() : promise.getPromiseRejectReactions();
    promise.clearPromiseReactions();
    promise.setPromiseResult(value);
    promise.setPromiseState(isFulfilled ? JSPromise.FULFILLED : JSPromise.REJECTED);
    for (int index = 0; index < reactions.size(); index++) {
      AsyncCall call = prepareResumption(reactions.get(index), value);
      jobs.push(call != null ? call : jobFactory.execute(reactions.get(index), value));
    }
  }

  /** Returns null if {@code reaction} is not that of an {@code await}. */
  private static @Nullable AsyncCall prepareResumption(
      PromiseReactionRecord reaction, Object value) {
    if (reaction.getHandler() == null
        || !(reaction.getHandler().callback() instanceof AsyncCall call)) {
      return null;
    }
    call.setOutcome(reaction.isFulfill(), value);
    return call;
  }

  /**
   * Loads the calls that await the first {@code count} promises, and their callers. Overwrites
   * {@code promises}. See {@link Prefetch}.
   */
  public static long prefetchAwaitingCalls(Object[] promises, int count) {
    long sum = 0;
    for (int depth = 0; depth < MAX_PREFETCHED_CALL_DEPTH; depth++) {
      for (int index = 0; index < count; index++) {
        sum += loadHeader(((JSPromiseObject) promises[index]).getPromiseFulfillReactions());
      }
      for (int index = 0; index < count; index++) {
        sum += loadHeader(findFirstReaction(promises[index]));
      }
      for (int index = 0; index < count; index++) {
        sum += loadHeader(findFirstCallback(promises[index]));
      }
      int callCount = 0;
      for (int index = 0; index < count; index++) {
        if (findFirstCallback(promises[index]) instanceof AsyncCall call) {
          sum += call.getLocals().length;
          promises[callCount++] = call.getPromise();
        }
      }
      count = callCount;
    }
    return sum;
  }

  private static @Nullable PromiseReactionRecord findFirstReaction(Object promise) {
    var reactions = ((JSPromiseObject) promise).getPromiseFulfillReactions();
    return reactions == null || reactions.size() == 0 ? null : reactions.get(0);
  }

  private static @Nullable Object findFirstCallback(Object promise) {
    PromiseReactionRecord reaction = findFirstReaction(promise);
    return reaction == null || reaction.getHandler() == null
        ? null
        : reaction.getHandler().callback();
  }

  public void runJobs() {
    for (Object job = jobs.pollLast(); job != null; job = jobs.pollLast()) {
      AsyncCall call = job instanceof AsyncCall direct ? direct : unwrapJob(job);
      if (call != null) {
        // As in the interpreter, a resumption does not count as a call.
        realm.leaveCall();
        call.resume();
        realm.enterCall();
      } else if (jobFilter == null
          || jobFilter.admitJob(reactionReader.getValue(job), argumentReader.getValue(job))) {
        JSFunction.call(JSArguments.createZeroArg(Undefined.instance, job));
      }
    }
  }

  /** Finds the call in a job that GraalJS created, when it settled an awaited promise itself. */
  private @Nullable AsyncCall unwrapJob(Object job) {
    return reactionReader.getValue(job) instanceof PromiseReactionRecord reaction
        ? prepareResumption(reaction, argumentReader.getValue(job))
        : null;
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
