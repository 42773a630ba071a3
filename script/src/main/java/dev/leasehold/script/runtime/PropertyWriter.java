package dev.leasehold.script.runtime;

import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.PropertySetNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import dev.leasehold.script.js.DictionaryTraps;
import dev.leasehold.script.js.ObjectLayout;
import dev.leasehold.script.js.Realm;
import dev.leasehold.script.js.RecordView;
import org.jspecify.annotations.Nullable;

/**
 * The inline cache of one {@code receiver.key = value} expression. It holds the first shape that
 * allows a direct write.
 */
@SuppressWarnings("ReferenceEquality") // Shapes have identity.
public final class PropertyWriter {
  private static final int MAX_ANALYSIS_COUNT = 8;

  private final Realm realm;
  private final TruffleString key;
  private @Nullable Shape shape;
  private int index;
  private int analysisCount;
  private @Nullable PropertySetNode genericNode;

  public PropertyWriter(Realm realm, String key) {
    this.realm = realm;
    this.key = Strings.constant(key);
  }

  public void write(Object receiver, Object value) {
    if (!(receiver instanceof JSObject object
        && (object.getShape() == shape || cacheShape(object.getShape())))) {
      writeGenerically(receiver, value);
    } else if (object instanceof RecordView view) {
      view.writeSlot(index, value);
    } else {
      ObjectLayout.setValue(object, index, value);
    }
  }

  private boolean cacheShape(Shape candidate) {
    if (shape != null || analysisCount == MAX_ANALYSIS_COUNT) {
      return false;
    }
    analysisCount++;
    Property property = candidate.getProperty(key);
    if (property == null || !JSProperty.isWritable(property)) {
      return false;
    }
    index =
        Math.max(
            RecordView.findSlot(property),
            realm.plainObjects.findValueIndex(candidate, key.toString()));
    shape = index >= 0 ? candidate : null;
    return index >= 0;
  }

  private void writeGenerically(Object receiver, Object value) {
    if (DictionaryTraps.tryPutValue(receiver, key, value)) {
      return;
    }
    if (genericNode == null) {
      genericNode = realm.adoptNode(PropertySetNode.create(key, false, realm.context, true));
    }
    genericNode.setValue(receiver, value);
  }
}
