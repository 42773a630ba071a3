package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.Null;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.KeyTable;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the views of state nodes in one realm, and caches their shapes. */
public final class ViewFactory {
  /** Bounds the keys of all cached shapes together. */
  private static final int MAX_CACHED_KEY_COUNT = 32_768;

  /** A longer key is data, which no cache may retain. */
  private static final int MAX_RECORD_KEY_LENGTH = 128;

  private static final Object[] NO_ELEMENTS = {};

  final Realm realm;
  final JSObject sortedMapPrototype;
  final JSObject bytesPrototype;
  final Shape adoptedShape;
  final Shape adoptedNullPrototypeShape;
  private final JSDynamicObject objectPrototype;
  private final JSObject dictionaryHandler;
  private final JSObject volatileCopyHandler;
  private final Shape emptyShape;
  private final Shape nullPrototypeShape;
  private final Shape sortedMapShape;
  private final Shape bytesShape;
  private final Map<KeyTable, Shape> recordShapes = new HashMap<>();
  private int cachedKeyCount;
  private @Nullable Shape revokedShape;

  public ViewFactory(Realm realm) {
    this.realm = realm;
    objectPrototype = realm.jsRealm.getObjectPrototype();
    dictionaryHandler = DictionaryTraps.createHandler(realm);
    volatileCopyHandler = VolatileCopy.createHandler(realm);
    sortedMapPrototype = realm.createObject();
    bytesPrototype = realm.createObject();
    emptyShape = createEmptyShape(objectPrototype, 0);
    nullPrototypeShape = realm.context.makeEmptyShapeWithNullPrototype(JSOrdinary.BARE_INSTANCE);
    sortedMapShape = createEmptyShape(sortedMapPrototype, JSShape.NOT_EXTENSIBLE_FLAG);
    bytesShape = createEmptyShape(bytesPrototype, JSShape.NOT_EXTENSIBLE_FLAG);
    adoptedShape = createHashTableShape(emptyShape);
    adoptedNullPrototypeShape = createHashTableShape(nullPrototypeShape);
  }

  /** Unlike GraalJS's own, this shape uses no field of its object, so it fits any class. */
  private static Shape createHashTableShape(Shape base) {
    return Shape.newBuilder(base)
        .dynamicType(JSDictionary.INSTANCE)
        .shapeFlags(JSShape.getDefaultShapeFlags(JSDictionary.INSTANCE))
        .build();
  }

  /** Returns a shape without properties, whose prototype throws on every access. */
  Shape getRevokedShape() {
    if (revokedShape == null) {
      JSObject traps = realm.createObject();
      for (String trap : List.of("get", "set", "has")) {
        realm.defineFunction(
            traps,
            trap,
            _ -> {
              throw ViewTable.createForeignAccessError();
            });
      }
      revokedShape =
          createEmptyShape(
              JSProxy.create(realm.context, realm.jsRealm, realm.createObject(), traps),
              JSShape.NOT_EXTENSIBLE_FLAG);
    }
    return revokedShape;
  }

  /** Makes {@code original}, from which {@code node} was created, forward to that node. */
  NodeView convertOriginal(JSObject original, Node node, ViewTable views) {
    return node instanceof ArrayNode array
        ? new ArrayView(emptyShape, objectPrototype, array, views, (JSArrayObject) original)
        : new AdoptedObject(emptyShape, objectPrototype, (ObjectNode) node, views, original);
  }

  Object createVolatileCopy(VolatileCopy.Source source, List<String> path) {
    return JSProxy.create(
        realm.context,
        realm.jsRealm,
        new VolatileCopy(emptyShape, objectPrototype, source, path),
        volatileCopyHandler);
  }

  private Shape createEmptyShape(JSDynamicObject prototype, int flags) {
    return Shape.newBuilder(
            JSObjectUtil.getProtoChildShape(prototype, JSOrdinary.BARE_INSTANCE, realm.context))
        .shapeFlags(flags)
        .build();
  }

  NodeView createView(Node node, ViewTable views) {
    if (node instanceof ObjectNode object) {
      Shape shape = object.hasPrototype ? findCachedShape(object) : null;
      if (shape != null) {
        return new RecordView(shape, objectPrototype, object, views);
      }
      NodeView target =
          object.hasPrototype
              ? new NodeView(emptyShape, objectPrototype, node, views)
              : new NodeView(nullPrototypeShape, Null.instance, node, views);
      target.scriptObject = JSProxy.create(realm.context, realm.jsRealm, target, dictionaryHandler);
      return target;
    } else if (node instanceof ArrayNode array) {
      return convertOriginal(realm.createArray(NO_ELEMENTS), array, views);
    } else if (node instanceof SortedMapNode) {
      return new NodeView(sortedMapShape, sortedMapPrototype, node, views);
    }
    return new NodeView(bytesShape, bytesPrototype, node, views);
  }

  /**
   * Returns a shape for any object, because a {@link RecordView} must keep its identity when the
   * object grows.
   */
  Shape getRecordShape(ObjectNode object) {
    Shape shape = findCachedShape(object);
    return shape != null ? shape : RecordView.createShape(emptyShape, object);
  }

  /**
   * Returns null for a dictionary: a large object, one with a long key, or one with no key that any
   * script names.
   */
  private @Nullable Shape findCachedShape(ObjectNode object) {
    if (!object.hasSharedKeys()) {
      return null;
    }
    KeyTable keys = object.getKeys();
    Shape shape = recordShapes.get(keys);
    if (shape == null && isRecord(keys)) {
      // The kind of view affects the order in a delta, so it must not depend on the cache: replay
      // would diverge.
      if (cachedKeyCount >= MAX_CACHED_KEY_COUNT) {
        recordShapes.clear();
        cachedKeyCount = 0;
      }
      cachedKeyCount += keys.getSlotCount();
      shape = RecordView.createShape(emptyShape, object);
      recordShapes.put(keys, shape);
    }
    return shape;
  }

  private boolean isRecord(KeyTable keys) {
    boolean hasKeyInSources = false;
    for (int slot = 0; slot < keys.getSlotCount(); slot++) {
      if (keys.getKey(slot).length() > MAX_RECORD_KEY_LENGTH) {
        return false;
      }
      hasKeyInSources = hasKeyInSources || realm.plainObjects.isInSources(keys.getKey(slot));
    }
    return hasKeyInSources;
  }
}
