package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.api.Truffle;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.graal.Realm;
import org.jspecify.annotations.Nullable;

/**
 * An operation that compiled code leaves to a node of the interpreter. The node is created at its
 * first use.
 */
public final class InterpretedOperation {
  private static final FrameDescriptor NO_SLOTS = new FrameDescriptor();

  private final Realm realm;
  private final Definition definition;
  private @Nullable JavaScriptNode node;

  /** Creates the node from the nodes that give its operands. */
  @FunctionalInterface
  public interface Definition {
    JavaScriptNode createNode(NodeFactory factory, JavaScriptNode left, JavaScriptNode right);
  }

  public InterpretedOperation(Realm realm, Definition definition) {
    this.realm = realm;
    this.definition = definition;
  }

  public Object execute(Object left, Object right) {
    if (node == null) {
      NodeFactory factory = NodeFactory.getDefaultInstance();
      node =
          realm.adoptNode(
              factory.createFunctionBody(
                  definition.createNode(
                      factory, factory.createAccessArgument(0), factory.createAccessArgument(1))));
    }
    Object[] arguments = {Undefined.instance, Undefined.instance, left, right};
    return node.execute(Truffle.getRuntime().createVirtualFrame(arguments, NO_SLOTS));
  }
}
