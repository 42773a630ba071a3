package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.GetIteratorNode;
import com.oracle.truffle.js.nodes.access.GetIteratorUnaryNode;
import com.oracle.truffle.js.nodes.access.IteratorGetNextValueNode;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayIterator;
import com.oracle.truffle.js.runtime.builtins.JSArrayIteratorObject;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.IteratorRecord;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.Set;

/**
 * Nodes for array destructuring that read a plain array directly, instead of calling its iterator's
 * built-in methods.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class ArrayIteration {
  private final Realm realm;
  private final Shape plainArrayShape;
  private final Object nextMethod;

  ArrayIteration(Realm realm) {
    this.realm = realm;
    plainArrayShape = realm.createArray(new Object[0]).getShape();
    nextMethod = JSObject.get(realm.jsRealm.getArrayIteratorPrototype(), Strings.NEXT);
  }

  /**
   * Creates the iterator. The built-ins are frozen, so the array's shape decides which one that is.
   */
  final class BeginNode extends GetIteratorUnaryNode {
    @Child private GetIteratorNode genericNode = GetIteratorNode.create();

    BeginNode(JavaScriptNode iterable) {
      super(iterable);
    }

    @Override
    public IteratorRecord execute(VirtualFrame frame) {
      Object iterable = objectNode.execute(frame);
      if (iterable instanceof JSArrayObject array && array.getShape() == plainArrayShape) {
        return IteratorRecord.create(
            JSArrayIterator.create(
                realm.context, realm.jsRealm, array, 0, JSRuntime.ITERATION_KIND_VALUE),
            nextMethod);
      }
      return genericNode.execute(this, iterable);
    }
  }

  /** Reads the next value for a destructuring pattern, or {@code undefined} at the end. */
  final class NextValueNode extends JavaScriptNode {
    @Child private JavaScriptNode recordReader;
    @Child private IteratorGetNextValueNode genericNode;

    NextValueNode(JavaScriptNode recordReader, IteratorGetNextValueNode genericNode) {
      this.recordReader = recordReader;
      this.genericNode = genericNode;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      IteratorRecord record = (IteratorRecord) recordReader.execute(frame);
      if (record.getNextMethod() == nextMethod
          && record.getIterator() instanceof JSArrayIteratorObject iterator
          && iterator.getIterationKind() == JSRuntime.ITERATION_KIND_VALUE
          && iterator.getIteratedObject() instanceof JSArrayObject array
          && array.getShape() == plainArrayShape
          && array.getArrayType().hasElement(array, iterator.getNextIndex())) {
        long index = iterator.getNextIndex();
        iterator.setNextIndex(index + 1);
        return array.getArrayType().getElement(array, index);
      }
      return genericNode.execute(frame, record);
    }

    @Override
    protected JavaScriptNode copyUninitialized(
        Set<Class<? extends com.oracle.truffle.api.instrumentation.Tag>> tags) {
      return new NextValueNode(
          cloneUninitialized(recordReader, tags), cloneUninitialized(genericNode, tags));
    }
  }
}
