package dev.leasehold.script.graal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSNonProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateJsonReader;
import dev.leasehold.script.state.StateJsonWriter;
import dev.leasehold.script.state.VolatileState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a durable handler gets for {@code ctx.volatile}: a read-only {@code Proxy} that copies only
 * the values that the script reads, because each copy is logged if the handler suspends. A small
 * value is a frozen plain copy, and a large object is again such a proxy.
 */
public final class VolatileCopy extends JSNonProxyObject {
  /** The running step's access to the volatile state. */
  public interface Source {
    /** Returns an object that identifies the running step. */
    Object getStepToken();

    ViewTable getViews();

    /** See {@link VolatileState#readValue}. */
    @Nullable String readValue(List<String> path, boolean isComplete);
  }

  private final Source source;
  private final List<String> path;

  // What the step of stepToken has read. A later step reads again, as it does in a replay.
  private final Map<String, Object> values = new HashMap<>(4);
  private @Nullable JSObject completeCopy;
  private @Nullable Object stepToken;

  VolatileCopy(Shape shape, JSDynamicObject prototype, Source source, List<String> path) {
    super(shape, prototype);
    this.source = source;
    this.path = path;
  }

  public static Object createRoot(Source source) {
    return source.getViews().factory.createVolatileCopy(source, List.of());
  }

  /** Returns the complete plain copy if {@code object} is such a proxy, and otherwise itself. */
  static JSObject resolveProxy(JSObject object) {
    return object instanceof JSProxyObject proxy
            && proxy.getProxyTarget() instanceof VolatileCopy copy
        ? copy.getCompleteCopy()
        : object;
  }

  static JSObject createHandler(Realm realm) {
    JSObject handler = realm.createObject();
    realm.defineFunction(
        handler,
        "get",
        arguments -> {
          Object value = findValue(arguments);
          return value != null
              ? value
              : JSObject.get((JSObject) arguments.get(0), arguments.get(1));
        });
    realm.defineFunction(
        handler,
        "has",
        arguments ->
            findValue(arguments) != null
                || JSObject.hasProperty((JSObject) arguments.get(0), arguments.get(1)));
    realm.defineFunction(
        handler,
        "getOwnPropertyDescriptor",
        arguments -> {
          Object value = findValue(arguments);
          return value == null
              ? Values.UNDEFINED
              : JSRuntime.fromPropertyDescriptor(
                  PropertyDescriptor.createDataDefault(value), realm.context);
        });
    realm.defineFunction(
        handler,
        "ownKeys",
        arguments ->
            realm.createArray(
                ((VolatileCopy) arguments.get(0)).getCompleteCopy().ownPropertyKeys().toArray()));
    for (String trap :
        List.of("set", "defineProperty", "deleteProperty", "preventExtensions", "setPrototypeOf")) {
      realm.defineFunction(
          handler,
          trap,
          _ -> {
            throw createWriteError();
          });
    }
    return handler;
  }

  public static RuntimeException createWriteError() {
    return Values.createTypeError(
        "Only signals and frames can change ctx.volatile; use ctx.signal(ctx.id, name, args)");
  }

  private static @Nullable Object findValue(NativeFunction.Arguments arguments) {
    String key = Values.asString(arguments.get(1));
    return key == null ? null : ((VolatileCopy) arguments.get(0)).findProperty(key);
  }

  private @Nullable Object findProperty(String key) {
    forgetEarlierSteps();
    if (completeCopy != null) {
      PropertyDescriptor property = completeCopy.getOwnProperty(Strings.fromJavaString(key));
      return property == null ? null : property.getValue();
    }
    return values.computeIfAbsent(key, this::readProperty);
  }

  private @Nullable Object readProperty(String key) {
    List<String> childPath = Stream.concat(path.stream(), Stream.of(key)).toList();
    String json = source.readValue(childPath, /* isComplete= */ false);
    if (json == null) {
      return null;
    }
    return json.equals(VolatileState.LARGE_OBJECT)
        ? source.getViews().factory.createVolatileCopy(source, childPath)
        : createFrozenValue(StateJsonReader.parse(json.getBytes(UTF_8)));
  }

  private JSObject getCompleteCopy() {
    forgetEarlierSteps();
    if (completeCopy == null) {
      // After an await, another kind of value may have replaced the object.
      String json = requireNonNullElse(source.readValue(path, /* isComplete= */ true), "{}");
      completeCopy =
          (JSObject)
              createFrozenValue(
                  StateJsonReader.parse(json.getBytes(UTF_8)) instanceof ObjectNode object
                      ? object
                      : new ObjectNode(new String[0], new Object[0]));
    }
    return completeCopy;
  }

  @SuppressWarnings("ReferenceEquality") // Tokens have identity.
  private void forgetEarlierSteps() {
    if (stepToken != source.getStepToken()) {
      stepToken = source.getStepToken();
      values.clear();
      completeCopy = null;
    }
  }

  /** Returns a deep copy of {@code node}, which is read-only, for the state. */
  static Object createWritableNode(Node node) {
    return StateJsonReader.parse(StateJsonWriter.toJson(node));
  }

  /** A {@code SortedMap} or {@code ByteArray} has no plain form that could be frozen. */
  private static @Nullable Object markReadOnly(@Nullable Object value) {
    if (value instanceof Node node) {
      node.isReadOnlyCopy = true;
      node.visitEntries((_, _, entry) -> markReadOnly(entry));
    }
    return value;
  }

  /** A write to a frozen value throws, and the state takes a copy of one. */
  private Object createFrozenValue(Object value) {
    Realm realm = source.getViews().factory.realm;
    JSObject copy;
    if (value instanceof ObjectNode object) {
      ObjectBuilder builder = new ObjectBuilder(realm);
      object.visitEntries(
          (key, _, entry) -> {
            builder.putProperty(requireNonNull(key), createFrozenValue(requireNonNull(entry)));
            return entry;
          });
      copy = (JSObject) builder.build();
    } else if (value instanceof ArrayNode array) {
      Object[] elements = new Object[array.size()];
      Arrays.setAll(elements, index -> createFrozenValue(requireNonNull(array.get(index))));
      copy = realm.createArray(elements);
    } else {
      return source.getViews().toScriptValue(markReadOnly(value));
    }
    copy.setIntegrityLevel(true, true);
    return copy;
  }
}
