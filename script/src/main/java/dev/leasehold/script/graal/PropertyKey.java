package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;

/** A property name that is converted once. Valid in every realm. */
public final class PropertyKey {
  final TruffleString value;

  public PropertyKey(String name) {
    value = Strings.constant(name);
  }

  @Override
  public String toString() {
    return value.toString();
  }
}
