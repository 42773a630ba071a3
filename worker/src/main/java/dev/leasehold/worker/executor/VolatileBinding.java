package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.VolatileManifest;
import dev.leasehold.script.HandlerKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The volatile functions of one {@link TypeBinding}. */
final class VolatileBinding {
  final VolatileManifest manifest;
  final MethodBinding init;
  final MethodBinding upgrade;
  final MethodBinding frame;
  final Map<String, MethodBinding> signals = new HashMap<>();

  /** By spatial view, the query that lists its entities. */
  final Map<String, MethodBinding> spatialQueries = new HashMap<>();

  VolatileBinding(String typeName, VolatileManifest manifest) {
    this.manifest = manifest;
    init = new MethodBinding(typeName, VolatileManifest.INIT, HandlerKind.VOLATILE_INIT);
    upgrade = new MethodBinding(typeName, VolatileManifest.INIT, HandlerKind.VOLATILE_UPGRADE);
    frame = new MethodBinding(typeName, VolatileManifest.FRAME, HandlerKind.FRAME);
    for (String name : manifest.signals()) {
      signals.put(name, new MethodBinding(typeName, name, HandlerKind.SIGNAL));
    }
    for (String name : manifest.spatialViews().keySet()) {
      spatialQueries.put(name, new MethodBinding(typeName, name, HandlerKind.QUERY));
    }
  }

  List<MethodBinding> listFunctions() {
    return Stream.of(List.of(init, upgrade, frame), signals.values(), spatialQueries.values())
        .flatMap(Collection::stream)
        .toList();
  }
}
