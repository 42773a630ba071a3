package dev.leasehold.protocol.release;

import dev.leasehold.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the scripts of a release declare. {@code types} is sorted by name.
 *
 * @param loadTimeMillis the time that top-level code sees on every worker, and its random seed
 */
public record ReleaseManifest(List<TypeManifest> types, @Added long loadTimeMillis) {
  public ReleaseManifest(List<TypeManifest> types) {
    this(types, 0);
  }

  /** Finds one of {@code types} or of the {@link RuntimeTypes}, by linear search. */
  public @Nullable TypeManifest findType(String name) {
    for (TypeManifest type : types) {
      if (type.name().equals(name)) {
        return type;
      }
    }
    return RuntimeTypes.findType(name);
  }
}
