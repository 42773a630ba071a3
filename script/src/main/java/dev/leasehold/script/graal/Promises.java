package dev.leasehold.script.graal;

import static dev.leasehold.script.Prefetch.loadHeader;

import com.oracle.truffle.api.CallTarget;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.nodes.access.PropertyGetNode;
import com.oracle.truffle.js.nodes.control.AbstractAwaitNode;
import com.oracle.truffle.js.nodes.control.AwaitResumeNode;
import com.oracle.truffle.js.nodes.promise.CreateResolvingFunctionNode;
import com.oracle.truffle.js.nodes.promise.PerformPromiseAllNode;
import com.oracle.truffle.js.nodes.promise.PerformPromiseAnyNode;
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
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates and settles promises, runs their jobs, and tracks the rejections of the current step. */
public final class Promises {
  private static final int MAX_PREFETCHED_CALL_DEPTH = 3;
  private static final VarHandle FULFILL_REACTIONS =
      PrivateFields.findField(JSPromiseObject.class, "promiseFulfillReactions");
  private static final VarHandle REJECT_REACTIONS =
      PrivateFields.findField(JSPromiseObject.class, "promiseRejectReactions");
  private static final HiddenKey ASYNC_TARGET = findAwaitKey("ASYNC_TARGET");
  private static final HiddenKey ASYNC_CONTEXT = findAwaitKey("ASYNC_CONTEXT");
  private static final HiddenKey ASYNC_GENERATOR = findAwaitKey("ASYNC_GENERATOR");

  private static final HiddenKey RESOLVED_PROMISE =
      findKey(CreateResolvingFunctionNode.class, "PROMISE_KEY");
  private static final HiddenKey ALL_ELEMENT =
      findKey(PerformPromiseAllNode.class, "RESOLVE_ELEMENT_ARGS_KEY");
  private static final HiddenKey ANY_ELEMENT =
      findKey(PerformPromiseAnyNode.class, "REJECT_ELEMENT_ARGS_KEY");

  /** The error of a branch whose {@code Promise.all} or {@code Promise.race} had settled. */
  public record DiscardedError(Object value, Object combinedPromise) {}

  final Realm realm;
  private final Shape promiseShape;
  private final JSDynamicObject promisePrototype;
  private final PromiseReactionJobNode jobFactory;
  private final PromiseResolveNode promiseConverter;
  private final CreateResolvingFunctionNode resolverFactory;
  private final AwaitResumeNode awaitRejecter;

  private final PropertyGetNode reactionReader;
  private final PropertyGetNode argumentReader;

  /**
   * GraalJS's queue, newest first. It holds its job functions and our {@link AsyncCall}s; only this
   * class runs them.
   */
  private final Deque<Object> jobs;

  private final List<JSPromiseObject> rejections = new ArrayList<>();
  private final List<DiscardedError> discardedErrors = new ArrayList<>();

  /**
   * The promises that this step has settled with another one's outcome, and the errors that {@code
   * Promise.allSettled} or {@code Promise.any} has collected in it.
   */
  private final List<Object> forwardedValues = new ArrayList<>();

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
    realm.cleanups.jobs = queue;
    awaitRejecter = realm.adoptNode(AwaitResumeNode.create(true));
    realm.context.setPromiseRejectionTracker(
        realm.jsRealm.getAgent(),
        new PromiseRejectionTracker() {
          @Override
          public void promiseRejected(JSDynamicObject promise, Object value) {
            addRejection(promise);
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
    HiddenKey key = findKey(PromiseReactionJobNode.class, keyName);
    return realm.adoptNode(PropertyGetNode.createGetHidden(key, realm.context));
  }

  private static HiddenKey findAwaitKey(String name) {
    return findKey(AbstractAwaitNode.class, name);
  }

  private static HiddenKey findKey(Class<?> owner, String name) {
    return (HiddenKey) PrivateFields.findField(owner, name).get();
  }

  /**
   * Returns whether {@code Promise.allSettled} or {@code Promise.any} has made {@code callback}.
   */
  static boolean collectsRejection(Object callback) {
    return callback instanceof JSObject function
        && (function.getShape().hasProperty(ALL_ELEMENT)
            || function.getShape().hasProperty(ANY_ELEMENT));
  }

  /** Returns null unless {@code value} is a rejected promise. Does not mark it as handled. */
  public static @Nullable Object findRejectionReason(@Nullable Object value) {
    return value != null && isRejected(value) ? ((JSPromiseObject) value).getPromiseResult() : null;
  }

  private void addRejection(Object promise) {
    rejections.add((JSPromiseObject) promise);
    realm.cleanups.recordRejection(promise);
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
      addRejection(promise);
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

  /**
   * Makes {@code call} resume when {@code value} has settled, and returns to {@code callerCleanup}.
   */
  void awaitValue(Object value, AsyncCall call, @Nullable Cleanup callerCleanup) {
    JSPromiseObject promise =
        (value instanceof JSPromiseObject plain && plain.getShape().equals(promiseShape))
            ? plain
            : (JSPromiseObject)
                promiseConverter.execute(realm.jsRealm.getPromiseConstructor(), value);
    promise.setIsHandled(true);
    call.context = realm.jsRealm.getAgent().getAsyncContextMapping();
    realm.cleanups.setRunningCleanup(callerCleanup);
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
      int discardedCount = discardedErrors.size();
      realm.cleanups.resumeContext(call != null ? call.context : recordReaction(job));
      if (realm.cleanups.getTrace() != null && !beginTracedJob(job, call)) {
        continue;
      } else if (discardedErrors.size() > discardedCount) {
        realm.cleanups.recordRejection(discardedErrors.getLast());
      }
      if (call != null) {
        // As in the interpreter, a resumption does not count as a call.
        realm.leaveCall();
        call.resume();
        realm.enterCall();
      } else {
        JSFunction.call(JSArguments.createZeroArg(Undefined.instance, job));
      }
    }
    realm.cleanups.setRunningCleanup(null);
  }

  /** Notes what {@code job} forwards to another promise. Returns the context of its reaction. */
  private AsyncContext recordReaction(Object job) {
    if (!(reactionReader.getValue(job) instanceof PromiseReactionRecord reaction)
        || reaction.getHandler() == null) {
      return AsyncContext.empty();
    }
    if (reaction.getHandler().callback() instanceof JSObject callback) {
      Object target = JSDynamicObject.getOrNull(callback, RESOLVED_PROMISE);
      if (target != null && isPending(target)) {
        forwardedValues.add(target);
      } else if (target != null && !reaction.isFulfill()) {
        discardedErrors.add(new DiscardedError(argumentReader.getValue(job), target));
      } else if (!reaction.isFulfill() && collectsRejection(callback)) {
        forwardedValues.add(argumentReader.getValue(job));
      }
    }
    return reaction.getHandler().asyncContextSnapshot();
  }

  /**
   * Lists the errors that no script code receives because an earlier step has settled their
   * combined promise. The step's trace knows each as it knows a rejected promise.
   */
  public List<DiscardedError> listDiscardedErrors() {
    if (discardedErrors.isEmpty()) {
      return List.of();
    }
    Set<Object> received = References.createIdentitySet();
    received.addAll(forwardedValues);
    received.addAll(realm.cleanups.listHandledErrors());
    return discardedErrors.stream()
        .filter(
            error -> !received.contains(error.value) && !received.contains(error.combinedPromise))
        .toList();
  }

  /** Lists the other errors of this step for a combined promise that {@code error} has rejected. */
  @SuppressWarnings("ReferenceEquality") // Script values have identity.
  public List<DiscardedError> listSiblingErrors(Object error) {
    return discardedErrors.stream()
        .filter(sibling -> findRejectionReason(sibling.combinedPromise) == error)
        .toList();
  }

  /** Returns false if unwinding has replaced {@code job} with a rejection. */
  private boolean beginTracedJob(Object job, @Nullable AsyncCall call) {
    if (call != null) {
      Object error = realm.cleanups.beginJob(call.context);
      if (error != null) {
        call.setOutcome(false, error);
      }
      return true;
    }
    if (!(reactionReader.getValue(job) instanceof PromiseReactionRecord reaction)
        || reaction.getHandler() == null) {
      realm.cleanups.beginJob(AsyncContext.empty());
      return true;
    }
    Object error = realm.cleanups.beginJob(reaction.getHandler().asyncContextSnapshot());
    Object callback = reaction.getHandler().callback();
    if (error == null) {
      return true;
    } else if (callback instanceof JSObject function
        && JSDynamicObject.getOrNull(function, ASYNC_TARGET) instanceof CallTarget target) {
      if (reaction.isFulfill() && realm.cleanups.closesIterators()) {
        realm.cleanups.loopNodes.replacedOutcome =
            new AsyncLoopNodes.ReplacedOutcome(argumentReader.getValue(job), error);
      }
      try {
        awaitRejecter.execute(
            target,
            JSDynamicObject.getOrNull(function, ASYNC_CONTEXT),
            JSDynamicObject.getOrNull(function, ASYNC_GENERATOR),
            error);
      } finally {
        realm.cleanups.loopNodes.replacedOutcome = null;
      }
      return false;
    } else if (reaction.isFulfill() && CleanupCallbacks.isScriptCallback(realm, callback)) {
      Values.callFunction(reaction.getCapability().getReject(), Undefined.instance, error);
      return false;
    }
    return true;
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
    discardedErrors.clear();
    forwardedValues.clear();
  }
}
