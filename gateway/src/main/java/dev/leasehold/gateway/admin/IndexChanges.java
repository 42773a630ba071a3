package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a deployment does to the indexes of the objects outside a canary. */
record IndexChanges(ReleaseManifest base, Release next) {
  /** A canary's objects would lack the keys of such an index, so it could answer no find. */
  Optional<String> findCanaryConflict() {
    List<String> names =
        next.canary() == null ? List.of() : listMissingNames(base, next.manifest());
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a canary cannot change or remove an index, nor the stateVersion of its type, because finds would fail until its promotion: %s. Deploy it to all objects"
                .formatted(String.join(", ", names)));
  }

  Optional<String> describeBuilds() {
    List<String> names = listMissingNames(next.manifest(), base);
    names.removeIf(name -> base.findType(name.substring(0, name.indexOf('.'))) == null);
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Indexes that answer no find until they are built%s: %s."
                .formatted(
                    next.canary() == null ? "" : ", after 'promote'", String.join(", ", names)));
  }

  /** Lists the indexes of {@code source} that {@code target} lacks or defines differently. */
  private static List<String> listMissingNames(ReleaseManifest source, ReleaseManifest target) {
    List<String> names = new ArrayList<>();
    for (TypeManifest type : source.types()) {
      TypeManifest other = target.findType(type.name());
      for (IndexManifest index : type.indexes()) {
        if (other == null || !other.indexes().contains(index)) {
          names.add(type.name() + "." + index.name());
        }
      }
    }
    return names;
  }
}
