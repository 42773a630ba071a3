package dev.leasehold.worker.executor;

import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;

/** Runs the index functions of the current turn's object. */
final class IndexKeyUpdater {
  private final Turn turn;
  private final ReleaseCache releases;
  private final ScriptBridge host;
  private final HandlerRunner handlers;

  IndexKeyUpdater(Turn turn, ReleaseCache releases, ScriptBridge host, HandlerRunner handlers) {
    this.turn = turn;
    this.releases = releases;
    this.host = host;
    this.handlers = handlers;
  }

  /** Gives the next record of the current object the keys of its state. */
  void updateIndexKeys() {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    byte[] keys;
    if (!activation.exists() || type == null || type.manifest.indexes().isEmpty()) {
      keys = IndexKeys.NONE;
    } else if (activation.getBlockingFailure() != null) {
      // An edit may end the block. Without keys, the index is incomplete until that is known.
      keys =
          activation.isBindingOutdated()
              ? IndexKeys.NONE
              : IndexKeys.createPlaceholders(listIndexes(activation, type));
    } else if (activation.getScript().getStateVersion() != type.manifest.stateVersion()) {
      keys = IndexKeys.NONE;
    } else {
      handlers.beginFirstStep(type.indexContext, false);
      keys =
          activation
              .getScript()
              .computeIndexKeys(type.scripts, listIndexes(activation, type), host);
    }
    IndexKeyState.getOrCreate(activation).setKeys(keys);
  }

  /**
   * While its migration waits, an object shows its old state. A function that the active release
   * has left unchanged gives the key of that state, so the object need not delay the new index.
   */
  private List<IndexManifest> listIndexes(Activation activation, TypeBinding type) {
    Release active = activation.isAwaitingMigration() ? releases.findActiveRelease() : null;
    TypeManifest next = active == null ? null : active.manifest().findType(type.manifest.name());
    if (next == null) {
      return type.manifest.indexes();
    }
    return type.manifest.indexes().stream()
        .map(
            index ->
                next.indexes().stream()
                    .filter(later -> later.functionId() == index.functionId())
                    .findFirst()
                    .orElse(index))
        .toList();
  }
}
