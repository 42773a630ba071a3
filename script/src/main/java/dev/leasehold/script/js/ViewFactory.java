package dev.leasehold.script.js;

import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSShape;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.KeyTable;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the views of state nodes in one realm, and caches their shapes. */
public final class ViewFactory {
  private static final int MAX_RECORD_SHAPE_COUNT = 4096;

  final Realm realm;
  final JSObject sortedMapPrototype;
  final JSObject bytesPrototype;
  private final JSDynamicObject objectPrototype;
  private final JSObject dictionaryHandler;
  private final Shape emptyShape;
  private final Shape sortedMapShape;
  private final Shape bytesShape;
  private final Map<KeyTable, Shape> recordShapes = new HashMap<>();

  public ViewFactory(Realm realm) {
    this.realm = realm;
    objectPrototype = realm.jsRealm.getObjectPrototype();
    dictionaryHandler = DictionaryTraps.createHandler(realm);
    sortedMapPrototype = realm.createObject();
    bytesPrototype = realm.createObject();
    emptyShape = createEmptyShape(objectPrototype, 0);
    sortedMapShape = createEmptyShape(sortedMapPrototype, JSShape.NOT_EXTENSIBLE_FLAG);
    bytesShape = createEmptyShape(bytesPrototype, JSShape.NOT_EXTENSIBLE_FLAG);
  }

  private Shape createEmptyShape(JSDynamicObject prototype, int flags) {
    return Shape.newBuilder(
            JSObjectUtil.getProtoChildShape(prototype, JSOrdinary.BARE_INSTANCE, realm.context))
        .shapeFlags(flags)
        .build();
  }

  NodeView createView(Node node, ViewTable views) {
    if (node instanceof ObjectNode object) {
      Shape shape = findCachedShape(object);
      if (shape != null) {
        return new RecordView(shape, objectPrototype, object, views);
      }
      NodeView target = new NodeView(emptyShape, objectPrototype, node, views);
      target.scriptObject = JSProxy.create(realm.context, realm.jsRealm, target, dictionaryHandler);
      return target;
    } else if (node instanceof ArrayNode array) {
      return new ArrayView(emptyShape, objectPrototype, array, views);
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

  /** Returns null for a dictionary: a large object, or one with no key that any script names. */
  private @Nullable Shape findCachedShape(ObjectNode object) {
    KeyTable keys = object.getKeys();
    if (!keys.isShared()) {
      return null;
    }
    Shape shape = recordShapes.get(keys);
    if (shape == null && hasKeyInSources(keys)) {
      // The kind of view affects the order in a delta, so it must not depend on the cache: replay
      // would diverge.
      if (recordShapes.size() == MAX_RECORD_SHAPE_COUNT) {
        recordShapes.clear();
      }
      shape = RecordView.createShape(emptyShape, object);
      recordShapes.put(keys, shape);
    }
    return shape;
  }

  private boolean hasKeyInSources(KeyTable keys) {
    for (int slot = 0; slot < keys.getSlotCount(); slot++) {
      if (realm.plainObjects.isInSources(keys.getKey(slot))) {
        return true;
      }
    }
    return false;
  }
}
