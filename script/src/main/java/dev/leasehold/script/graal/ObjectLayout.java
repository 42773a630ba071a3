package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.DynamicObject;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject.DefaultLayout;
import dev.leasehold.script.state.JsonWriter;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds ordinary objects with one sequence of keys by writing their fields, where GraalJS makes a
 * shape transition for each property. The result is a copy of a template that GraalJS built, with
 * other values.
 *
 * <p>The first four values are in fields, and the others in an extension array. That is checked on
 * the template.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class ObjectLayout {
  public static final int MAX_KEY_COUNT = 64;
  private static final int FIELD_COUNT = 4;
  private static final VarHandle SHAPE = PrivateFields.findField(DynamicObject.class, "shape");
  private static final VarHandle EXTENSION = PrivateFields.findField(DynamicObject.class, "extRef");
  private static final VarHandle PRIMITIVE_EXTENSION =
      PrivateFields.findField(DynamicObject.class, "extVal");
  private static final VarHandle FIELD_0 = PrivateFields.findField(DefaultLayout.class, "o0");
  private static final VarHandle FIELD_1 = PrivateFields.findField(DefaultLayout.class, "o1");
  private static final VarHandle FIELD_2 = PrivateFields.findField(DefaultLayout.class, "o2");
  private static final VarHandle FIELD_3 = PrivateFields.findField(DefaultLayout.class, "o3");

  private final Realm realm;
  final List<String> keys;
  final String lastKey;

  /** The last key as JSON, with the colon. */
  final byte[] jsonKey;

  /** The layouts with one more key. */
  final Map<String, ObjectLayout> successors = new HashMap<>();

  @Nullable ObjectLayout lastSuccessor;

  private boolean hasTemplate;

  /** Null if GraalJS placed the template's values differently. */
  private @Nullable Shape shape;

  private int extensionLength;

  ObjectLayout(Realm realm, List<String> keys) {
    this.realm = realm;
    this.keys = keys;
    lastKey = keys.isEmpty() ? "" : keys.getLast();
    jsonKey = JsonWriter.encodeKey(lastKey);
    extensionLength = Math.max(0, keys.size() - FIELD_COUNT);
  }

  /** Returns storage for {@link #setValue}, which no script may see until {@link #finishObject}. */
  public Object beginObject() {
    JSObject object = realm.createObject();
    if (extensionLength > 0) {
      EXTENSION.set((DynamicObject) object, new Object[extensionLength]);
    }
    return object;
  }

  /** Returns the object with the values in {@code storage}. */
  public Object finishObject(Object storage) {
    if (!hasTemplate) {
      createTemplate();
    }
    if (shape == null) {
      return defineProperties(index -> getValue(storage, index));
    }
    if (extensionLength > 0 && getExtension(storage).length != extensionLength) {
      EXTENSION.set((DynamicObject) storage, Arrays.copyOf(getExtension(storage), extensionLength));
    }
    SHAPE.set((DynamicObject) storage, shape);
    return storage;
  }

  public static Object getValue(Object object, int index) {
    DefaultLayout fields = (DefaultLayout) object;
    return switch (index) {
      case 0 -> (Object) FIELD_0.get(fields);
      case 1 -> (Object) FIELD_1.get(fields);
      case 2 -> (Object) FIELD_2.get(fields);
      case 3 -> (Object) FIELD_3.get(fields);
      default -> getExtension(fields)[index - FIELD_COUNT];
    };
  }

  public static void setValue(Object object, int index, Object value) {
    DefaultLayout fields = (DefaultLayout) object;
    switch (index) {
      case 0 -> FIELD_0.set(fields, value);
      case 1 -> FIELD_1.set(fields, value);
      case 2 -> FIELD_2.set(fields, value);
      case 3 -> FIELD_3.set(fields, value);
      default -> getExtension(fields)[index - FIELD_COUNT] = value;
    }
  }

  /** Like {@link #setValue}, for the next index of storage whose final layout is not known yet. */
  static void appendValue(Object storage, int index, Object value) {
    if (index == FIELD_COUNT) {
      EXTENSION.set((DynamicObject) storage, new Object[FIELD_COUNT]);
    } else if (index > FIELD_COUNT && index - FIELD_COUNT == getExtension(storage).length) {
      EXTENSION.set(
          (DynamicObject) storage, Arrays.copyOf(getExtension(storage), 2 * (index - FIELD_COUNT)));
    }
    setValue(storage, index, value);
  }

  private static Object[] getExtension(Object object) {
    return (Object[]) EXTENSION.get((DynamicObject) object);
  }

  void createTemplate() {
    Object[] markers = keys.stream().map(_ -> realm.createObject()).toArray();
    DynamicObject template = defineProperties(_ -> realm.createObject());
    // GraalJS caches a property's value until it has seen one write to that property of the shape.
    for (int index = 0; index < markers.length; index++) {
      JSObject.set((JSObject) template, Strings.constant(keys.get(index)), markers[index]);
    }
    int length = (Object[]) EXTENSION.get(template) == null ? 0 : getExtension(template).length;
    if (length >= extensionLength
        && (int[]) PRIMITIVE_EXTENSION.get(template) == null
        && IntStream.range(0, markers.length)
            .allMatch(index -> getValue(template, index) == markers[index])) {
      extensionLength = length;
      shape = template.getShape();
      realm.plainObjects.layoutsByShape.put(shape, this);
    }
    hasTemplate = true;
  }

  private JSObject defineProperties(IntFunction<Object> values) {
    JSObject object = realm.createObject();
    for (int index = 0; index < keys.size(); index++) {
      JSObjectUtil.defineDataProperty(
          realm.context,
          object,
          Strings.constant(keys.get(index)),
          values.apply(index),
          JSAttributes.getDefault());
    }
    return object;
  }
}
