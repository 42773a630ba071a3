package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArrayBuffer;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.BytesNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.StateTree;
import java.util.Base64;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The Java parts of {@code SortedMap} and {@code ByteArray}. The rest is in {@code leasehold.js}.
 */
public final class ContainerFunctions {
  private static final PropertyKey FROM = new PropertyKey("from");
  private static final PropertyKey TO = new PropertyKey("to");
  private static final PropertyKey LIMIT = new PropertyKey("limit");
  private static final PropertyKey REVERSE = new PropertyKey("reverse");

  private ContainerFunctions() {}

  /** Defines the methods, and adds the prototypes and factory functions to {@code natives}. */
  public static void define(
      ViewFactory factory, JSObject natives, Supplier<ViewTable> currentViews) {
    Realm realm = factory.realm;
    Realm.defineConstant(natives, "sortedMapPrototype", factory.sortedMapPrototype);
    Realm.defineConstant(natives, "byteArrayPrototype", factory.bytesPrototype);
    realm.defineFunction(natives, "createSortedMap", _ -> currentViews.get().createSortedMap());
    realm.defineFunction(
        natives,
        "createByteArray",
        arguments ->
            currentViews
                .get()
                .toScriptValue(
                    new BytesNode(
                        new byte
                            [(int)
                                Values.requireInteger(
                                    "length", arguments.get(0), StateTree.MAX_BYTES)])));
    defineSortedMapMethods(realm, natives);
    defineByteArrayMethods(realm, natives);
  }

  private static void defineSortedMapMethods(Realm realm, JSObject natives) {
    realm.defineFunction(natives, "getMapSize", arguments -> getMap(arguments).size());
    realm.defineFunction(
        natives, "has", arguments -> getMap(arguments).get(getKey(arguments)) != null);
    realm.defineFunction(
        natives,
        "get",
        arguments -> {
          Object value = getMap(arguments).get(getKey(arguments));
          return getViews(arguments).toScriptValue(value);
        });
    realm.defineFunction(
        natives,
        "set",
        arguments -> {
          SortedMapNode map = getMap(arguments);
          NodeView view = (NodeView) arguments.thisValue();
          map.put(
              view.views.getTransaction(map),
              getKey(arguments),
              view.isLocal() ? arguments.get(1) : view.views.adoptValue(arguments.get(1)));
          return arguments.thisValue();
        });
    realm.defineFunction(
        natives,
        "delete",
        arguments -> {
          SortedMapNode map = getMap(arguments);
          return map.put(getViews(arguments).getTransaction(map), getKey(arguments), null);
        });
    realm.defineFunction(
        natives,
        "range",
        arguments ->
            readRange(
                realm,
                getMap(arguments),
                getViews(arguments),
                Values.requireOptions(arguments.get(0))));
  }

  /** {@code observer} returns the given number, or in a replay the one that it has logged. */
  public static void defineRank(
      Realm realm, JSObject natives, ToLongFunction<LongSupplier> observer) {
    realm.defineFunction(
        natives,
        "getRank",
        arguments -> {
          SortedMapNode map = getMap(arguments);
          String key = getKey(arguments);
          boolean reverse =
              JSRuntime.toBoolean(
                  Values.getProperty(Values.requireOptions(arguments.get(1)), REVERSE));
          return Values.fromLong(observer.applyAsLong(() -> map.getRank(key, reverse)));
        });
  }

  private static Object readRange(Realm realm, SortedMapNode map, ViewTable views, Object options) {
    int limit = Values.requireLimit(Values.getProperty(options, LIMIT));
    var entries =
        map.iterateRange(
            Values.requireOptionalString("from", Values.getProperty(options, FROM)),
            Values.requireOptionalString("to", Values.getProperty(options, TO)),
            JSRuntime.toBoolean(Values.getProperty(options, REVERSE)));
    ArrayBuilder page = new ArrayBuilder();
    while (page.size() < limit && entries.hasNext()) {
      Map.Entry<String, Object> entry = entries.next();
      page.add(new Object[] {entry.getKey(), entry.getValue()});
      // In this short loop, the cache misses of several entries overlap.
      realm.prefetchSink +=
          entry.getKey().length() + (entry.getValue() instanceof String text ? text.length() : 0);
    }
    Object[] pairs = page.toArray();
    for (int index = 0; index < pairs.length; index++) {
      Object[] pair = (Object[]) pairs[index];
      pair[0] = views.toScriptValue(pair[0]);
      pair[1] = views.toScriptValue(pair[1]);
      pairs[index] = realm.createArray(pair);
    }
    return realm.createArray(pairs);
  }

  private static void defineByteArrayMethods(Realm realm, JSObject natives) {
    realm.defineFunction(natives, "getByteLength", arguments -> getBytes(arguments).size());
    realm.defineFunction(
        natives,
        "encodeBase64",
        arguments -> {
          BytesNode bytes = getBytes(arguments);
          return Values.fromString(Base64.getEncoder().encodeToString(bytes.read(0, bytes.size())));
        });
    realm.defineFunction(
        natives,
        "readBuffer",
        arguments -> {
          BytesNode bytes = getBytes(arguments);
          int offset = (int) Values.requireInteger("offset", arguments.get(0), bytes.size());
          int count = (int) Values.requireInteger("count", arguments.get(1), bytes.size() - offset);
          return JSArrayBuffer.createArrayBuffer(
              realm.context, realm.jsRealm, bytes.read(offset, count));
        });
    realm.defineFunction(
        natives,
        "writeBuffer",
        arguments -> {
          BytesNode bytes = getBytes(arguments);
          int offset = (int) Values.requireInteger("offset", arguments.get(0), bytes.size());
          byte[] source = JSArrayBufferObject.getByteArray(arguments.get(1));
          Values.requireInteger("bytes.length", source.length, bytes.size() - offset);
          bytes.write(getViews(arguments).getTransaction(bytes), offset, source);
          return Undefined.instance;
        });
  }

  private static String getKey(NativeFunction.Arguments arguments) {
    return Values.requireString("A SortedMap key", arguments.get(0));
  }

  private static ViewTable getViews(NativeFunction.Arguments arguments) {
    return ((NodeView) arguments.thisValue()).views;
  }

  private static SortedMapNode getMap(NativeFunction.Arguments arguments) {
    if (arguments.thisValue() instanceof NodeView view && view.node instanceof SortedMapNode map) {
      view.views.requireRunning();
      return map;
    }
    throw Values.createTypeError(
        "this must be a SortedMap, but is " + Values.describe(arguments.thisValue()));
  }

  private static BytesNode getBytes(NativeFunction.Arguments arguments) {
    if (arguments.thisValue() instanceof NodeView view && view.node instanceof BytesNode bytes) {
      view.views.requireRunning();
      return bytes;
    }
    throw Values.createTypeError(
        "this must be a ByteArray, but is " + Values.describe(arguments.thisValue()));
  }
}
