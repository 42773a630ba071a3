package dev.leasehold.script.graal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.JsonReader;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateJsonWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts arguments, results and event data between script values and UTF-8 JSON. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class ScriptJson {
  private static final byte[] NULL_JSON = "null".getBytes(UTF_8);

  private final Realm realm;
  private final byte[] sharedBuffer = new byte[4096];

  /** A getter or {@code toJSON} method can begin a second text during the first. */
  private boolean isWriting;

  public ScriptJson(Realm realm) {
    this.realm = realm;
  }

  /**
   * Parses {@code json}; an empty array gives {@code {}}. An integer that would be rounded throws
   * {@link InvalidValueException}.
   */
  public Object parse(byte[] json) {
    try {
      return json.length == 0 ? realm.createObject() : new ValueReader(json).readDocument();
    } catch (IllegalArgumentException error) {
      throw Errors.createError(error.getMessage(), error);
    }
  }

  /**
   * Writes {@code value} as {@code JSON.stringify} does, but throws a {@code TypeError} where that
   * would lose data: for a function, {@code NaN}, a {@code Map} and the like. {@code name} begins
   * the path in the error message.
   */
  public byte[] stringify(String name, Object value, ViewTable views, int maxBytes) {
    return stringify(name, value, views, maxBytes, null);
  }

  /**
   * Like {@link #stringify}, but writes each container of the state as a {@link
   * JsonReader#PLACEHOLDER}, without reading it, and adds it to {@code nodes}.
   */
  public byte[] stringifyTemplate(Object value, ViewTable views, int maxBytes, List<Node> nodes) {
    return stringify("result", value, views, maxBytes, nodes);
  }

  private byte[] stringify(
      String name, Object value, ViewTable views, int maxBytes, @Nullable List<Node> nodes) {
    if (Values.isAbsent(value) && maxBytes >= NULL_JSON.length) {
      return NULL_JSON;
    }
    boolean isNested = isWriting;
    ValueWriter writer = new ValueWriter(views, isNested ? new byte[0] : sharedBuffer, maxBytes);
    writer.referencedNodes = nodes;
    try {
      isWriting = true;
      writer.writeValue(value);
    } catch (InvalidValueException error) {
      throw Values.createTypeError(error.prependPath(name).getMessage());
    } finally {
      isWriting = isNested;
    }
    return writer.toByteArray();
  }

  private final class ValueReader extends JsonReader {
    ValueReader(byte[] json) {
      super(json);
    }

    @Override
    protected Object readObject() {
      if (skipToken('}')) {
        return realm.createObject();
      }
      ObjectBuilder builder = new ObjectBuilder(realm);
      do {
        ObjectLayout predicted = builder.predictSuccessor();
        if (predicted != null && skipBytes(predicted.jsonKey)) {
          builder.appendProperty(predicted, readEntry(predicted.lastKey, 0));
        } else {
          String key = readKey();
          builder.putProperty(key, readEntry(key, 0));
        }
      } while (skipToken(','));
      requireToken('}');
      return builder.build();
    }

    @Override
    protected void checkLargeInteger(String digits, double number) {
      if (!realm.isLegacy) {
        super.checkLargeInteger(digits, number);
      }
    }

    @Override
    protected Object createArray(Object[] elements) {
      return realm.createArray(elements);
    }

    @Override
    protected Object createString(@Nullable String text) {
      return Values.fromString(text);
    }
  }

  private final class ValueWriter extends StateJsonWriter {
    private final ViewTable views;

    /** See {@link #stringifyTemplate}. */
    @Nullable List<Node> referencedNodes;

    ValueWriter(ViewTable views, byte[] initialBuffer, int maxBytes) {
      super(initialBuffer, maxBytes);
      this.views = views;
    }

    @Override
    public void writeValue(Object value) {
      if (value instanceof TruffleString text) {
        writeString(Strings.toJavaString(text));
      } else if (value instanceof JSObject object) {
        writeScriptObject(VolatileCopy.resolveProxy(object));
      } else if (value instanceof Symbol || value instanceof BigInt) {
        throw createTypeError(value);
      } else if (referencedNodes != null && value instanceof Node node && node.isSaved()) {
        referencedNodes.add(node);
        writeByte(JsonReader.PLACEHOLDER);
      } else {
        super.writeValue(Values.isAbsent(value) ? Constant.NULL : value);
      }
    }

    @Override
    protected void writeObject(ObjectNode object) {
      views.applyPendingWrite();
      if (views.findView(object) instanceof RecordView view && view.hasKeyChanges()) {
        writeOwnProperties(view);
      } else {
        writeProperties(object);
      }
    }

    @Override
    protected void writeProperty(String key, Object value) {
      if (value != Undefined.instance) {
        super.writeProperty(key, value);
      }
    }

    private void writeScriptObject(JSObject object) {
      Execution.checkStopped(realm);
      NodeView view = NodeView.findView(object);
      PlainObjects.Field[] fields =
          object instanceof JSOrdinaryObject ? realm.plainObjects.findFields(object) : null;
      if (fields != null) {
        writeFields(object, fields);
      } else if (view != null) {
        writeValue(view.node);
      } else if (object instanceof JSArrayObject) {
        writeElements(object, JSArray.arrayGetLength(object));
      } else if (object instanceof JSTypedArrayObject array) {
        writeElements(object, array.getLength());
      } else if (JSObject.get(object, Strings.TO_JSON) instanceof JSFunctionObject toJson) {
        writeValue(Values.callFunction(toJson, object));
      } else if (realm.isOrdinaryObject(object)) {
        writeOwnProperties(object);
      } else {
        throw createTypeError(object);
      }
    }

    private void writeFields(JSObject object, PlainObjects.Field[] fields) {
      writeByte('{');
      for (PlainObjects.Field field : fields) {
        Object value = field.getValue(object);
        if (value != Undefined.instance) {
          writeSeparator();
          writeBytes(field.jsonKey());
          writeEntry(field.name(), 0, value);
        }
      }
      writeByte('}');
    }

    private void writeElements(JSObject array, long length) {
      writeByte('[');
      for (long index = 0; index < length; index++) {
        writeSeparator();
        writeEntry(
            null,
            (int) index,
            array instanceof JSArrayObject plain
                ? realm.getElement(plain, (int) index)
                : JSObject.get(array, index));
      }
      writeByte(']');
    }

    private void writeOwnProperties(JSObject object) {
      writeByte('{');
      for (TruffleString key : JSObject.enumerableOwnNames(object)) {
        writeProperty(Strings.toJavaString(key), JSObject.get(object, key));
      }
      writeByte('}');
    }

    private static InvalidValueException createTypeError(Object value) {
      return new InvalidValueException(
          "is " + Values.describe(value) + ", which is not a JSON value");
    }
  }
}
