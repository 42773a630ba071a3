package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.PropertySetNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import dev.leasehold.script.graal.DictionaryTraps;
import dev.leasehold.script.graal.ObjectLayout;
import dev.leasehold.script.graal.PropertyNodes;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.RecordView;
import org.jspecify.annotations.Nullable;

/**
 * The inline cache of one {@code receiver.key = value} expression. It is the first entry of a list
 * of shapes.
 */
@SuppressWarnings("ReferenceEquality") // Shapes have identity.
public final class PropertyWriter {
  private static final int MAX_ENTRY_COUNT = 8;

  private final Realm realm;
  private final TruffleString key;
  private @Nullable Shape shape;

  /** The slot of a view or the index in a layout; -1 if {@link #shape} allows no direct write. */
  private int index;

  private @Nullable PropertyWriter nextEntry;
  private @Nullable PropertySetNode genericNode;

  public PropertyWriter(Realm realm, String key) {
    this.realm = realm;
    this.key = Strings.constant(key);
  }

  public void write(Object receiver, Object value) {
    int directIndex =
        receiver instanceof JSObject object
            ? (object.getShape() == shape ? index : findIndex(object.getShape()))
            : -1;
    if (directIndex < 0) {
      writeGenerically(receiver, value);
    } else if (receiver instanceof RecordView view) {
      view.writeSlot(directIndex, value);
    } else {
      ObjectLayout.setValue(receiver, directIndex, value);
    }
  }

  private int findIndex(Shape candidate) {
    PropertyWriter entry = this;
    for (int count = 1; entry.shape != candidate; count++) {
      if (entry.shape == null) {
        entry.index = computeIndex(candidate);
        entry.shape = candidate;
      } else if (count == MAX_ENTRY_COUNT) {
        return -1;
      } else {
        if (entry.nextEntry == null) {
          entry.nextEntry = new PropertyWriter(realm, key.toString());
        }
        entry = entry.nextEntry;
      }
    }
    return entry.index;
  }

  private int computeIndex(Shape candidate) {
    Property property = candidate.getProperty(key);
    if (property == null || !JSProperty.isWritable(property)) {
      return -1;
    }
    return Math.max(
        RecordView.findSlot(property),
        realm.plainObjects.findValueIndex(candidate, key.toString()));
  }

  private void writeGenerically(Object receiver, Object value) {
    if (DictionaryTraps.tryPutValue(receiver, key, value)) {
      return;
    }
    if (genericNode == null) {
      genericNode = realm.adoptNode(new PropertyNodes.NamedSetter(realm, key, false));
    }
    genericNode.setValue(receiver, value);
  }
}
