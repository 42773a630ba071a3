package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.GlobalObjectNode;
import com.oracle.truffle.js.nodes.access.GlobalPropertyNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.state.InvalidValueException;
import java.util.Set;

/**
 * Reads the global variable {@code URL}, which exists only if a script has assigned it. Validators
 * use it inside {@code try}, so an error that they could catch would make every URL invalid. {@code
 * typeof URL} does not read it this way, so feature detection works.
 */
public final class UrlVariable extends GlobalPropertyNode {
  private static final TruffleString NAME = Strings.constant("URL");

  private final Realm realm;

  UrlVariable(Realm realm) {
    super(realm.context, NAME, GlobalObjectNode.create());
    this.realm = realm;
  }

  public static boolean appliesTo(Realm realm, TruffleString name) {
    return name.equals(NAME) && !realm.isLegacy;
  }

  /** Returns the variable's value, or fails the turn. */
  public static Object readVariable(Realm realm) {
    if (realm.jsRealm.getGlobalObject().hasProperty(NAME)) {
      return JSObject.get(realm.jsRealm.getGlobalObject(), NAME);
    }
    throw createError(realm);
  }

  public static RuntimeException createError(Realm realm) {
    RuntimeException error =
        new InvalidValueException(
                "is not implemented; assign a package's implementation to globalThis.URL in top-level code")
            .prependPath("URL");
    boolean isLoading = !realm.sharedValues.contains(realm.jsRealm.getGlobalObject());
    return isLoading ? Values.createTypeError(String.valueOf(error.getMessage())) : error;
  }

  @Override
  public Object execute(VirtualFrame frame) {
    return readVariable(realm);
  }

  @Override
  public Object executeWithTarget(VirtualFrame frame, Object target) {
    return readVariable(realm);
  }

  @Override
  protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
    return new UrlVariable(realm);
  }
}
