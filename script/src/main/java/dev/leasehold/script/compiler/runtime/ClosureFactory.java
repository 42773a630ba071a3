package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.graal.Closure;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Realm;

/** Creates the function objects of one nested function. */
public final class ClosureFactory {
  private final JSFunctionObject template;
  private final FrameDescriptor descriptor;

  /** What a script can observe of a function without calling it. */
  public record Signature(String name, int length, boolean isAsync, boolean isConstructor) {}

  public ClosureFactory(
      Realm realm, Signature signature, SourceSection section, FunctionCode code) {
    descriptor = Closure.createDescriptor(code);
    NodeFactory factory = NodeFactory.getDefaultInstance();
    TruffleString name = Strings.fromJavaString(signature.name);
    JSFunctionData data =
        factory.createFunctionData(
            realm.context,
            signature.length,
            name,
            signature.isConstructor,
            /* isDerived= */ false,
            /* isStrict= */ true,
            /* isBuiltin= */ false,
            /* needsParentFrame= */ false,
            /* isGenerator= */ false,
            signature.isAsync,
            /* isClassConstructor= */ false,
            /* strictProperties= */ true,
            /* needsNewTarget= */ false);
    JavaScriptNode body =
        new JavaScriptNode() {
          @Override
          public Object execute(VirtualFrame frame) {
            return code.callWithFrame(frame);
          }
        };
    factory.createFunctionRootNode(
        factory.createFunctionBody(body), null, data, section, null, name);
    template = JSFunction.create(realm.jsRealm, data);
  }

  public Object createClosure(Object[] cells) {
    return Closure.create(template, descriptor, cells);
  }
}
