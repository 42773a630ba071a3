package dev.leasehold.script.view;

import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.JsonReader;
import dev.leasehold.script.state.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a view's function, in which each container of the state is a reference. It stays
 * valid while only the contents of those containers change. Equal templates have equal values.
 */
public final class ViewTemplate {
  /** Has a {@link JsonReader#PLACEHOLDER} for each of {@link #nodes}, in order. */
  private final byte[] json;

  private final List<Node> nodes;
  private final int hash;

  /** The copies of {@link #nodes} in {@link #value}. */
  private final JsonContainer[] copies;

  private @Nullable ViewValue value;

  ViewTemplate(byte[] json, List<Node> nodes) {
    this.json = json;
    this.nodes = nodes;
    copies = new JsonContainer[nodes.size()];
    // Node IDs, unlike identity hash codes, are the same in each run of a simulation.
    hash = Arrays.hashCode(json) + Long.hashCode(nodes.stream().mapToLong(Node::getId).sum());
  }

  int getByteCount() {
    return json.length;
  }

  /** Returns the same instance until one of the referenced containers changes. */
  @SuppressWarnings("ReferenceEquality") // A changed node has a new copy.
  ViewValue resolveValue(StateMirror mirror) {
    for (int index = 0; index < copies.length; index++) {
      JsonContainer copy = mirror.getCopy(nodes.get(index));
      if (copies[index] != copy) {
        copies[index] = copy;
        value = null;
      }
    }
    if (value == null) {
      value = new ViewValue(new TemplateReader().readDocument());
    }
    return value;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof ViewTemplate template
            && Arrays.equals(json, template.json)
            && nodes.equals(template.nodes));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  private final class TemplateReader extends JsonReader {
    private int placeholderCount;

    TemplateReader() {
      super(json);
    }

    @Override
    protected Object readPlaceholder() {
      requireToken(PLACEHOLDER);
      return copies[placeholderCount++];
    }

    @Override
    protected Object readObject() {
      List<String> keys = new ArrayList<>();
      List<Object> values = new ArrayList<>();
      for (String key = readFirstKey(); key != null; key = readNextKey()) {
        keys.add(key);
        values.add(readValue());
      }
      return new JsonContainer(keys.toArray(String[]::new), values.toArray());
    }

    @Override
    protected Object createArray(Object[] elements) {
      return new JsonContainer(null, elements);
    }

    @Override
    protected Object createString(@Nullable String text) {
      return text == null ? Constant.NULL : text;
    }
  }
}
