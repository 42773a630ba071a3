package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.TruffleContext;
import com.oracle.truffle.api.TruffleSafepoint;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.array.dyn.ZeroBasedObjectArray;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSRegExpGroupsObject;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.legacy.CleanupTracker;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/**
 * One sandboxed GraalJS context, and factories for its values.
 *
 * <p>This package uses GraalJS's implementation classes, because the polyglot API costs several
 * microseconds a turn (journal/decisions/scripts/script-state-views.md). They are not a stable API:
 * an upgrade of GraalJS must pass this module's tests.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class Realm implements AutoCloseable {
  /**
   * The limit on the length of a string or typed array, which bounds the size of a single
   * allocation.
   */
  private static final String MAX_LENGTH =
      Long.toString(Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 16));

  /**
   * The limit on nested function calls, which is about that of Node.js. Calls are counted, because
   * the JVM's own limit depends on what its JIT compiler has done, and replay must not.
   */
  public static final int MAX_CALL_DEPTH = 10_240;

  private static final List<String> DISABLED_FEATURES =
      List.of(
          "console",
          "print",
          "load",
          "graal-builtin",
          "polyglot-builtin",
          "java-package-globals",
          "global-arguments",
          "performance",
          "temporal",
          "shared-array-buffer",
          "atomics",
          "allow-eval",
          "regexp-static-result",
          "async-stack-traces");

  private final Context polyglotContext;
  private final TruffleContext truffleContext;
  public final JSRealm jsRealm;
  public final JSContext context;
  public final PlainObjects plainObjects;
  public final ReleaseSources sources;

  /** See {@link LegacySemantics}. */
  public final boolean isLegacy;

  /** Null unless the realm is for the handlers that have a stored rerun. */
  public final @Nullable CleanupTracker cleanups;

  private int remainingCallDepth;

  private final NodeParent nodeParent;
  private final Shape objectShape;
  final Shape arrayShape;
  private final Shape frozenArrayShape;
  private final JSDynamicObject objectPrototype;
  private final JSDynamicObject arrayPrototype;

  /** For the shared functions that are compiled, native or intrinsic. */
  private final IdentityHashMap<Object, FunctionCode> codeByFunction = new IdentityHashMap<>();

  /** The objects and scopes that {@link SharedData} has found. They live as long as the realm. */
  final Set<Object> sharedValues = Collections.newSetFromMap(new IdentityHashMap<>());

  final WeakEntries weakEntries = new WeakEntries();

  /** The shape that each shared object had before {@link SharedData} froze it. */
  final IdentityHashMap<JSObject, Shape> unfrozenShapes = new IdentityHashMap<>();

  /** Whether some of {@link #sharedValues} are not frozen. */
  boolean hasMutableModules;

  private @Nullable Object outerContext;
  @Nullable Execution execution;

  /** Whether the interpreter has run a script's function since the realm was frozen. */
  boolean hasInterpreted;

  /**
   * Receives the results of reads that only load cache lines, so that the JIT compiler keeps them.
   */
  int prefetchSink;

  static {
    // Truffle 25.0.3 can overwrite an unboxed number with 0 when another property of its object is
    // deleted. It reads this property once, for the first shape. See
    // journal/reviews/script-review.md.
    System.setProperty("truffle.object.PrimitiveLocations", "false");
  }

  /** The parent of Truffle nodes that Java code executes directly. */
  static final class NodeParent extends JavaScriptRootNode {
    NodeParent(JSContext context) {
      super(context.getLanguage());
    }

    <T extends com.oracle.truffle.api.nodes.Node> T adoptNode(T node) {
      return insert(node);
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return Undefined.instance;
    }
  }

  public Realm(ReleaseSources sources, boolean isLegacy, boolean replaysReruns) {
    cleanups = replaysReruns ? new CleanupTracker(this) : null;
    this.sources = sources;
    this.isLegacy = isLegacy;
    plainObjects = new PlainObjects(this, sources.texts.values());
    var builder =
        Context.newBuilder("js")
            .allowExperimentalOptions(true)
            .option("engine.WarnInterpreterOnly", "false")
            .option("js.timezone", "UTC")
            .option("js.locale", "en-US")
            .option("js.intl-402", Boolean.toString(!isLegacy))
            .option("js.text-encoding", Boolean.toString(!isLegacy))
            .option("js.string-length-limit", MAX_LENGTH)
            .option("js.max-typed-array-length", MAX_LENGTH);
    DISABLED_FEATURES.forEach(feature -> builder.option("js." + feature, "false"));
    polyglotContext = builder.build();
    jsRealm = JavaScriptLanguage.getJSRealm(polyglotContext);
    context = jsRealm.getContext();
    truffleContext = jsRealm.getEnv().getContext();
    context.setImportModuleDynamicallyCallback((_, _, _) -> null);
    context.setPrepareStackTraceCallback(
        (errorRealm, error, _) -> ScriptErrors.createStackProperty(errorRealm, error));
    jsRealm.setEmbedderData(this);
    enter();
    try {
      nodeParent = new NodeParent(context);
      objectPrototype = jsRealm.getObjectPrototype();
      arrayPrototype = jsRealm.getArrayPrototype();
      objectShape = JSOrdinary.create(context, jsRealm).getShape();
      JSArrayObject array = JSArray.createZeroBasedObjectArray(context, jsRealm, new Object[0]);
      arrayShape = array.getShape();
      array.setIntegrityLevel(true, true);
      frozenArrayShape = array.getShape();
    } finally {
      leave();
    }
  }

  /** Replaces built-in functions. No script may have run yet. */
  public void correctBuiltIns() {
    ArrayFunctions.define(this);
    PropertyWrites.define(this);
    if (isLegacy) {
      LegacySemantics.define(this);
    } else {
      ArraySort.define(this);
    }
  }

  /** Makes this the calling thread's context, which every use of its values requires. */
  public void enter() {
    // The polyglot context's own method would also take a lock and allocate a list node.
    outerContext = truffleContext.enter(null);
    // Version 0.1.0 had only the JVM's limit, which was below 20,000 calls.
    remainingCallDepth = isLegacy ? 3 * MAX_CALL_DEPTH : MAX_CALL_DEPTH;
  }

  /** Begins a script's function. Unless this throws, {@link #leaveCall} must follow. */
  public void enterCall() {
    if (remainingCallDepth <= 0) {
      throw Errors.createRangeErrorStackOverflow();
    }
    remainingCallDepth--;
  }

  public void leaveCall() {
    remainingCallDepth++;
  }

  public void leave() {
    truffleContext.leave(null, outerContext);
  }

  /** Runs the actions that another thread has submitted for this one. */
  public void pollSafepoint() {
    TruffleSafepoint.poll(nodeParent);
  }

  public JSObject createObject() {
    return JSOrdinaryObject.createWithDefaultLayout(objectShape, objectPrototype);
  }

  /** Takes ownership of {@code elements}. */
  public JSArrayObject createArray(Object[] elements) {
    return createArray(elements, elements.length);
  }

  /** Takes ownership of {@code elements}, which must be null from index {@code length} on. */
  JSArrayObject createArray(Object[] elements, int length) {
    return JSArrayObject.create(
        arrayShape,
        arrayPrototype,
        ZeroBasedObjectArray.createZeroBasedObjectArray(),
        elements,
        null,
        length,
        length,
        0,
        0,
        0);
  }

  /**
   * Returns whether {@code value} is an array with the usual prototype, and no own properties but
   * its length and data elements.
   */
  public boolean isPlainArray(Object value) {
    return value instanceof JSArrayObject array
        && (array.getShape() == arrayShape || array.getShape() == frozenArrayShape);
  }

  /** Returns {@code array[index]}, for an {@code index} that is not negative. */
  public Object getElement(JSArrayObject array, int index) {
    if (isPlainArray(array)) {
      ScriptArray storage = array.getArrayType();
      if (storage instanceof ZeroBasedObjectArray && index < JSArray.arrayGetUsedLength(array)) {
        return ((Object[]) array.getArray())[index];
      } else if (storage.hasElement(array, index)) {
        return storage.getElementInBounds(array, index);
      }
    }
    return JSObject.get(array, index);
  }

  /** Gives a parent to a Truffle node that Java code executes directly. */
  public <T extends com.oracle.truffle.api.nodes.Node> T adoptNode(T node) {
    return nodeParent.adoptNode(node);
  }

  /** Returns whether all handlers share {@code value}, so that a cache may refer to it. */
  public boolean isShared(Object value) {
    return value instanceof JSObject object && mayBeShared(object) && sharedValues.contains(value);
  }

  public boolean hasMutableModules() {
    return hasMutableModules;
  }

  private boolean mayBeShared(JSObject object) {
    return hasMutableModules || !JSShape.isExtensible(object.getShape());
  }

  /** Returns whether an own property of {@code owner} is read-only only because it is shared. */
  boolean wasWritable(JSObject owner, Object key) {
    Shape shape = isLegacy || owner.isExtensible() ? null : unfrozenShapes.get(owner);
    if (shape == null) {
      return false;
    }
    // Elements, and the keys of a very large object, are not in the shape.
    Property property = shape.getProperty(key);
    return property == null
        ? JSShape.isExtensible(shape) && owner.getOwnProperty(key).isDataDescriptor()
        : JSProperty.isData(property) && JSProperty.isWritable(property);
  }

  /** Returns whether the properties of {@code object} are all that it contains. */
  boolean isOrdinaryObject(JSObject object) {
    return object instanceof JSOrdinaryObject
        || (object instanceof JSRegExpGroupsObject && !isLegacy);
  }

  /** Marks an object of the runtime, which is not extensible, as shared. */
  public void shareObject(JSObject object) {
    object.preventExtensions(true);
    sharedValues.add(object);
  }

  /** Sets the code that a shared function runs once it is frozen. */
  public void setCode(Object function, FunctionCode code) {
    codeByFunction.put(function, code);
  }

  public FunctionCode getCode(Object function) {
    if (!(function instanceof JSFunctionObject object)) {
      return FunctionCode.INTERPRETED;
    }
    FunctionCode code = mayBeShared(object) ? codeByFunction.get(function) : null;
    return code != null
        ? code
        : Objects.requireNonNullElse(Closure.findCode(object), FunctionCode.INTERPRETED);
  }

  static boolean isCompiled(Object function) {
    return function instanceof JSFunctionObject object
        && ((Realm) object.getRealm().getEmbedderData()).getCode(function)
            != FunctionCode.INTERPRETED;
  }

  /** Passes no arguments. */
  public Object callFunction(Object function, Object thisValue) {
    return callFunction(function, thisValue, null);
  }

  /** Passes no argument if {@code argument} is null. */
  public Object callFunction(Object function, Object thisValue, @Nullable Object argument) {
    return getCode(function).call(function, thisValue, argument, null, null, null);
  }

  /** Defines a read-only property whose value is a frozen function. */
  public void defineFunction(JSObject owner, String name, NativeFunction.Body body) {
    defineConstant(owner, name, createFunction(name, 0, body));
  }

  /** Replaces a function with {@code wrapper}, which receives the original and the arguments. */
  public void wrapFunction(
      Object owner, String name, BiFunction<Object, NativeFunction.Arguments, Object> wrapper) {
    PropertyKey key = new PropertyKey(name);
    JSFunctionObject builtIn = (JSFunctionObject) Values.getProperty(owner, key);
    Values.setProperty(
        owner,
        key,
        createFunction(
            name,
            builtIn.getFunctionData().getLength(),
            arguments -> wrapper.apply(builtIn, arguments)));
  }

  Object createFunction(String name, int length, NativeFunction.Body body) {
    NativeFunction code = new NativeFunction(body);
    JSFunctionObject function = code.createFunction(this, name, length);
    function.setIntegrityLevel(true, true);
    shareObject(function);
    setCode(function, code);
    return function;
  }

  public static void defineConstant(JSObject owner, String name, Object value) {
    JSObjectUtil.defineDataProperty(
        owner, Strings.constant(name), value, JSAttributes.notConfigurableEnumerableNotWritable());
  }

  /**
   * Defines a property whose value Java code supplies. That is much cheaper than a JavaScript
   * accessor.
   */
  public static void defineComputed(
      JSObject owner, String name, Supplier<Object> getter, @Nullable Consumer<Object> setter) {
    PropertyProxy proxy =
        new PropertyProxy() {
          @Override
          public Object get(JSDynamicObject store) {
            return getter.get();
          }

          @Override
          public boolean set(JSDynamicObject store, Object value) {
            requireNonNull(setter).accept(value);
            return true;
          }
        };
    JSObjectUtil.defineProxyProperty(
        owner,
        Strings.constant(name),
        proxy,
        JSAttributes.fromConfigurableEnumerableWritable(false, true, setter != null));
  }

  @Override
  public void close() {
    polyglotContext.close();
  }
}
