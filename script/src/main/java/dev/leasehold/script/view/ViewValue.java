package dev.leasehold.script.view;

import dev.leasehold.script.state.StateJsonWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable value of a view at one version. Instances are compared by identity. */
public final class ViewValue {
  final Object root;

  ViewValue(Object root) {
    JsonContainer.requireWithinLimit(JsonContainer.measureValue(root));
    this.root = root;
  }

  public byte[] toJson() {
    return writeJson(root);
  }

  /** Returns a JSON Patch (RFC 6902) from {@code previous}, or null if the values are equal. */
  public byte @Nullable [] createPatch(ViewValue previous) {
    List<JsonDiff.Operation> operations = JsonDiff.compareValues(previous.root, root);
    return operations.isEmpty() ? null : writeJson(operations);
  }

  static byte[] writeJson(Object value) {
    Writer writer = new Writer();
    writer.writeValue(value);
    return writer.toByteArray();
  }

  private static final class Writer extends StateJsonWriter {
    Writer() {
      super(new byte[256], Integer.MAX_VALUE);
    }

    @Override
    public void writeValue(Object value) {
      switch (value) {
        case JsonContainer container when container.keys != null -> {
          writeByte('{');
          for (int index = 0; index < container.keys.length; index++) {
            writeMember(container.keys[index], container.values[index]);
          }
          writeByte('}');
        }
        case JsonContainer container -> writeElements(Arrays.asList(container.values));
        case List<?> operations -> writeElements(operations);
        case JsonDiff.Operation(String name, String path, Object operand) -> {
          writeByte('{');
          writeMember("op", name);
          writeMember("path", path);
          if (operand != null) {
            writeMember("value", operand);
          }
          writeByte('}');
        }
        default -> super.writeValue(value);
      }
    }

    private void writeMember(String key, Object value) {
      writeSeparator();
      writeString(key);
      writeByte(':');
      writeValue(value);
    }

    private void writeElements(List<?> elements) {
      writeByte('[');
      for (Object element : elements) {
        writeSeparator();
        writeValue(element);
      }
      writeByte(']');
    }
  }
}
