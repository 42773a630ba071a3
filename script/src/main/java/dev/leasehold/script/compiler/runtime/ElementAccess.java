package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.nodes.access.ReadElementNode;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import dev.leasehold.script.graal.DictionaryTraps;
import dev.leasehold.script.graal.PropertyNodes;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import org.jspecify.annotations.Nullable;

/** One {@code receiver[key]} expression. */
public final class ElementAccess {
  private final Realm realm;
  private @Nullable ReadElementNode genericReader;
  private PropertyNodes.@Nullable ElementWrite genericWriter;

  public ElementAccess(Realm realm) {
    this.realm = realm;
  }

  public Object read(Object receiver, Object key) {
    if (key instanceof Integer index && index >= 0 && receiver instanceof JSArrayObject array) {
      return realm.getElement(array, index);
    }
    Object value = DictionaryTraps.findOwnValue(receiver, key);
    if (value != null) {
      return value;
    }
    if (genericReader == null) {
      genericReader = realm.adoptNode(ReadElementNode.create(realm.context));
    }
    return genericReader.executeWithTargetAndIndex(receiver, key);
  }

  public void write(Object receiver, Object key, Object value) {
    if (DictionaryTraps.tryPutValue(receiver, key, value)) {
      return;
    } else if (Values.isAbsent(receiver)) {
      throw Errors.createTypeErrorCannotSetProperty(JSRuntime.safeToString(key), receiver, null);
    }
    if (genericWriter == null) {
      genericWriter = realm.adoptNode(new PropertyNodes.ElementWrite(realm));
    }
    genericWriter.writeElement(receiver, key, value, receiver);
  }
}
