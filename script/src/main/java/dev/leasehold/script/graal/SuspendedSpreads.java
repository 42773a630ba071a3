package dev.leasehold.script.graal;

import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.api.nodes.NodeUtil;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory;
import com.oracle.truffle.js.nodes.access.ArrayLiteralNode.SpreadArrayNode;
import com.oracle.truffle.js.nodes.access.ObjectLiteralNode.ObjectLiteralMemberNode;
import com.oracle.truffle.js.nodes.control.SuspendNode;
import com.oracle.truffle.js.nodes.function.SpreadArgumentNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Corrects a spread that precedes an {@code await} or {@code yield} in the same list. GraalJS saves
 * the operand, and reads its contents only after the suspension. So {@code ...x} becomes {@code
 * ...[...x]} or {@code ...{...x}}, whose operand is a copy.
 */
final class SuspendedSpreads {
  private static final NodeFactory FACTORY = NodeFactory.getDefaultInstance();
  private static final Class<?> SPREAD_MEMBER_CLASS =
      FACTORY.createSpreadObjectMember(false, FACTORY.createEmpty()).getClass();

  private final Realm realm;
  private final Object argumentCollector;

  /** {@code argumentCollector} is a function that returns the array of its arguments. */
  SuspendedSpreads(Realm realm, Object argumentCollector) {
    this.realm = realm;
    this.argumentCollector = argumentCollector;
  }

  JavaScriptNode[] copyArguments(JavaScriptNode[] arguments) {
    UnaryOperator<JavaScriptNode> copier =
        spread ->
            FACTORY.createSpreadArgument(
                realm.context,
                FACTORY.createGetIterator(
                    FACTORY.createFunctionCall(
                        realm.context,
                        FACTORY.createConstant(argumentCollector),
                        new JavaScriptNode[] {spread})));
    return replaceSpreads(List.of(arguments), SpreadArgumentNode.class, copier)
        .toArray(JavaScriptNode[]::new);
  }

  JavaScriptNode[] copyElements(JavaScriptNode[] elements) {
    UnaryOperator<JavaScriptNode> copier =
        spread ->
            FACTORY.createSpreadArray(
                realm.context,
                FACTORY.createGetIterator(
                    FACTORY.createArrayLiteralWithSpread(
                        realm.context, new JavaScriptNode[] {spread})));
    return replaceSpreads(List.of(elements), SpreadArrayNode.class, copier)
        .toArray(JavaScriptNode[]::new);
  }

  List<ObjectLiteralMemberNode> copyMembers(List<ObjectLiteralMemberNode> members) {
    return replaceSpreads(
        members,
        SPREAD_MEMBER_CLASS,
        spread ->
            FACTORY.createSpreadObjectMember(
                false,
                FACTORY.createObjectLiteral(realm.context, new ArrayList<>(List.of(spread)))));
  }

  private <T extends Node> List<T> replaceSpreads(
      List<T> operands, Class<?> spreadClass, UnaryOperator<T> copier) {
    // The handlers that version 0.1.0 began keep its semantics.
    if (realm.isLegacy || operands.stream().noneMatch(spreadClass::isInstance)) {
      return operands;
    }
    List<T> replaced = new ArrayList<>(operands);
    boolean suspendsLater = false;
    for (int index = operands.size() - 1; index >= 0; index--) {
      T operand = operands.get(index);
      if (suspendsLater && spreadClass.isInstance(operand)) {
        replaced.set(index, copier.apply(operand));
      }
      suspendsLater |= NodeUtil.findFirstNodeInstance(operand, SuspendNode.class) != null;
    }
    return replaced;
  }
}
