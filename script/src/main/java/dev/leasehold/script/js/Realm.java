package dev.leasehold.script.js;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One sandboxed GraalJS context, and factories for its values.
 *
 * <p>This package uses GraalJS's implementation classes, because the polyglot API costs several
 * microseconds a turn (journal/script-state-views.md). They are not a stable API: an upgrade of
 * GraalJS must pass this module's tests.
 */
public final class Realm implements AutoCloseable {
  /**
   * The limit on the length of a string or typed array, which bounds the size of a single
   * allocation.
   */
  private static final String MAX_LENGTH =
      Long.toString(Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 16));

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
          "intl-402",
          "temporal",
          "shared-array-buffer",
          "atomics",
          "allow-eval",
          "regexp-static-result",
          "async-stack-traces");

  private final org.graalvm.polyglot.Context polyglotContext;
  final JSRealm jsRealm;
  final JSContext context;
  final NodeParent nodeParent;
  final PlainObjects plainObjects;
  @Nullable Execution execution;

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

  /** Creates a context for the given source texts. */
  public Realm(Collection<String> sources) {
    plainObjects = new PlainObjects(this, sources);
    var builder =
        org.graalvm.polyglot.Context.newBuilder("js")
            .allowExperimentalOptions(true)
            .option("engine.WarnInterpreterOnly", "false")
            .option("js.timezone", "UTC")
            .option("js.locale", "en-US")
            .option("js.string-length-limit", MAX_LENGTH)
            .option("js.max-typed-array-length", MAX_LENGTH);
    DISABLED_FEATURES.forEach(feature -> builder.option("js." + feature, "false"));
    polyglotContext = builder.build();
    jsRealm = JavaScriptLanguage.getJSRealm(polyglotContext);
    context = jsRealm.getContext();
    context.setImportModuleDynamicallyCallback((_, _, _) -> null);
    enter();
    try {
      nodeParent = new NodeParent(context);
    } finally {
      leave();
    }
  }

  /** Makes this the calling thread's context, which every use of its values requires. */
  public void enter() {
    polyglotContext.enter();
  }

  public void leave() {
    polyglotContext.leave();
  }

  public JSObject createObject() {
    return JSOrdinary.create(context, jsRealm);
  }

  /** Takes ownership of {@code elements}. */
  public JSArrayObject createArray(Object[] elements) {
    return JSArray.createZeroBasedObjectArray(context, jsRealm, elements);
  }

  /** Defines a read-only property whose value is a frozen function. */
  public void defineFunction(JSObject owner, String name, NativeFunction.Body body) {
    TruffleString key = Strings.constant(name);
    JSFunctionData data =
        JSFunctionData.createCallOnly(
            context, new NativeFunction(context, body).getCallTarget(), 0, key);
    JSFunctionObject function = JSFunction.create(jsRealm, data);
    function.setIntegrityLevel(true, true);
    defineConstant(owner, name, function);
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
          @TruffleBoundary
          public Object get(JSDynamicObject store) {
            return getter.get();
          }

          @Override
          @TruffleBoundary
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
