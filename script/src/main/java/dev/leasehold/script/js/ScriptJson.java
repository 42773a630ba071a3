package dev.leasehold.script.js;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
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
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateJsonReader;
import dev.leasehold.script.state.StateJsonWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Converts arguments, results and event data between script values and UTF-8 JSON. */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class ScriptJson {
  private static final byte[] NULL_JSON = "null".getBytes(UTF_8);

  private final Realm realm;

  public ScriptJson(Realm realm) {
    this.realm = realm;
  }

  /** Parses {@code json}; an empty array gives {@code {}}. */
  public Object parse(byte[] json) {
    try (JsonParser parser = StateJsonReader.createParser(json)) {
      return parser.nextToken() == null ? realm.createObject() : readValue(parser);
    } catch (IOException error) {
      throw Errors.createError("Invalid JSON: " + error.getMessage(), error);
    }
  }

  private Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        JSObject object = realm.createObject();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          JSObject.set(object, Strings.fromJavaString(key), readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser));
        }
        yield realm.createArray(elements.toArray());
      }
      case VALUE_STRING -> Values.fromString(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        Number number = parser.getNumberValue();
        yield number instanceof Integer ? number : (Object) number.doubleValue();
      }
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      default -> Null.instance;
    };
  }

  /**
   * Writes {@code value} as {@code JSON.stringify} does, but throws a {@code TypeError} where that
   * would lose data: for a function, {@code NaN}, a {@code Map} and the like. {@code name} begins
   * the path in the error message.
   */
  public byte[] stringify(String name, Object value, ViewTable views, int maxBytes) {
    if (Values.isAbsent(value)) {
      return NULL_JSON;
    }
    ByteWriter output = new ByteWriter(64);
    OutputStream stream =
        new OutputStream() {
          @Override
          public void write(int next) {
            output.writeByte(next);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (output.size() + length > maxBytes) {
              throw Values.createRangeError(
                  "The JSON text of " + name + " is larger than " + maxBytes + " bytes");
            }
            output.writeRaw(bytes, offset, length);
          }
        };
    try {
      JsonGenerator generator = StateJsonReader.JSON.createGenerator(stream);
      new ValueWriter(generator, views).writeValue(value);
      generator.close();
    } catch (InvalidValueException error) {
      throw Values.createTypeError(error.prependPath(name).getMessage());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return output.toByteArray();
  }

  private static final class ValueWriter extends StateJsonWriter {
    private final ViewTable views;

    ValueWriter(JsonGenerator generator, ViewTable views) {
      super(generator);
      this.views = views;
    }

    @Override
    public void writeValue(Object value) throws IOException {
      if (value instanceof TruffleString text) {
        generator.writeString(Strings.toJavaString(text));
      } else if (value instanceof JSObject object) {
        writeScriptObject(object);
      } else if (Values.isAbsent(value)) {
        generator.writeNull();
      } else if (value instanceof Symbol || value instanceof BigInt) {
        throw createTypeError(value);
      } else {
        super.writeValue(
            value instanceof Number number && !(value instanceof Integer)
                ? (Object) number.doubleValue()
                : value);
      }
    }

    @Override
    protected void writeObject(ObjectNode object) throws IOException {
      if (views.findView(object) instanceof RecordView view && view.hasKeyChanges()) {
        writeOwnProperties(view);
      } else {
        writeProperties(object);
      }
    }

    @Override
    protected void writeProperty(String key, Object value) throws IOException {
      if (value != Undefined.instance) {
        super.writeProperty(key, value);
      }
    }

    private void writeScriptObject(JSObject object) throws IOException {
      NodeView view = NodeView.findView(object);
      if (view != null) {
        super.writeValue(view.node);
      } else if (object instanceof JSArrayObject) {
        writeElements(object, JSArray.arrayGetLength(object));
      } else if (object instanceof JSTypedArrayObject array) {
        writeElements(object, array.getLength());
      } else if (JSObject.get(object, Strings.TO_JSON) instanceof JSFunctionObject toJson) {
        writeValue(Values.callFunction(toJson, object));
      } else if (object instanceof JSOrdinaryObject) {
        writeOwnProperties(object);
      } else {
        throw createTypeError(object);
      }
    }

    private void writeElements(JSObject array, long length) throws IOException {
      generator.writeStartArray();
      for (long index = 0; index < length; index++) {
        writeEntry(null, (int) index, JSObject.get(array, index));
      }
      generator.writeEndArray();
    }

    private void writeOwnProperties(JSObject object) throws IOException {
      generator.writeStartObject();
      for (TruffleString key : JSObject.enumerableOwnNames(object)) {
        writeProperty(Strings.toJavaString(key), JSObject.get(object, key));
      }
      generator.writeEndObject();
    }

    private static InvalidValueException createTypeError(Object value) {
      return new InvalidValueException(
          "is " + Values.describe(value) + ", which is not a JSON value");
    }
  }
}
