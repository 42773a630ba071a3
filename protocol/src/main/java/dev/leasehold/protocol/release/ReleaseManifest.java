package dev.leasehold.protocol.release;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the scripts of a release declare. {@code types} is sorted by name. */
public record ReleaseManifest(List<TypeManifest> types) {
  /** Finds a type by linear search. */
  public @Nullable TypeManifest findType(String name) {
    for (TypeManifest type : types) {
      if (type.name().equals(name)) {
        return type;
      }
    }
    return null;
  }
}
