package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectHeader;
import org.jspecify.annotations.Nullable;

/**
 * Which release's scripts an activation runs, or why it runs none. Like {@link SchedulerEntry}, it
 * is a superclass of {@link Activation}.
 *
 * <pre>
 * UNBOUND -> READY | UNKNOWN_TYPE
 * READY -> AWAITING_MIGRATION;  READY | UNKNOWN_TYPE -> BLOCKED
 * any -> READY | UNKNOWN_TYPE, once the binding is outdated
 * </pre>
 */
abstract sealed class ReleaseBinding extends RecordedHeader permits Activation {
  enum Binding {
    UNBOUND,
    READY,
    UNKNOWN_TYPE,
    /** A migration waits for suspended handlers, and {@link #type} is of their release. */
    AWAITING_MIGRATION,
    /** A quarantine or a failed migration keeps scripts from running. */
    BLOCKED
  }

  private Binding binding = Binding.UNBOUND;
  private boolean isBindingOutdated = true;

  /** The release that was active at the latest {@link #bindType}. */
  private int boundReleaseNumber;

  private @Nullable TypeBinding type;

  /** Not null exactly if {@link #binding} is {@code BLOCKED}. */
  private @Nullable Failure blockingFailure;

  /** Not null exactly if {@link #binding} is {@code AWAITING_MIGRATION}. */
  private @Nullable MigrationWait migrationWait;

  /** True from the binding of a type with {@code onConnect} until every session has begun. */
  private boolean mayHavePendingSession;

  ReleaseBinding(ObjectHeader header, Mailbox mailbox, long nowNanos) {
    super(header, mailbox, nowNanos);
  }

  /** Returns whether no suspended handler and no lock depends on the current state's version. */
  abstract boolean canMigrate();

  /** Called when a type with indexes is bound. */
  abstract void trackIndexKeys();

  final Binding getBinding() {
    return binding;
  }

  /** Returns whether a turn may run without {@link #bindType}. */
  final boolean isBoundTo(int activeReleaseNumber) {
    return boundReleaseNumber == activeReleaseNumber
        && !isBindingOutdated
        && !(isAwaitingMigration() && canMigrate());
  }

  final boolean isBindingOutdated() {
    return isBindingOutdated;
  }

  /** Makes the next turn choose a release first. */
  final void invalidateBinding() {
    isBindingOutdated = true;
  }

  /** Binds the active release; {@code activeType} is null if that lacks the object's type. */
  final void bindType(int activeReleaseNumber, @Nullable TypeBinding activeType) {
    checkState(!isBoundTo(activeReleaseNumber), "bind a release");
    binding = activeType == null ? Binding.UNKNOWN_TYPE : Binding.READY;
    isBindingOutdated = false;
    boundReleaseNumber = activeReleaseNumber;
    setType(activeType);
    blockingFailure = null;
    migrationWait = null;
  }

  /** Keeps the object on {@code oldType} until its suspended handlers have ended. */
  final void awaitMigration(@Nullable TypeBinding oldType, MigrationWait wait) {
    checkState(binding == Binding.READY && !canMigrate(), "await a migration");
    binding = Binding.AWAITING_MIGRATION;
    setType(oldType);
    migrationWait = wait;
  }

  private void setType(@Nullable TypeBinding newType) {
    type = newType;
    mayHavePendingSession = hasHook(TypeManifest.ON_CONNECT);
    if (newType != null && !newType.manifest.indexes().isEmpty()) {
      trackIndexKeys();
    }
  }

  /** Returns whether the scripts that new handlers run define the hook. */
  final boolean hasHook(String name) {
    return type != null && type.hasHook(name);
  }

  final boolean mayHavePendingSession() {
    return mayHavePendingSession;
  }

  final void markSessionsBegun() {
    mayHavePendingSession = false;
  }

  final void blockScripts(Failure failure) {
    checkState(binding == Binding.READY || binding == Binding.UNKNOWN_TYPE, "block its scripts");
    binding = Binding.BLOCKED;
    blockingFailure = failure;
  }

  final boolean isAwaitingMigration() {
    return binding == Binding.AWAITING_MIGRATION;
  }

  final @Nullable MigrationWait getMigrationWait() {
    return migrationWait;
  }

  final int getBoundReleaseNumber() {
    return boundReleaseNumber;
  }

  /** Returns the scripts that new handlers run, or null if the release has no such type. */
  final @Nullable TypeBinding getType() {
    return type;
  }

  /** Returns why the object runs no script: a quarantine or a failed migration. */
  final @Nullable Failure getBlockingFailure() {
    return blockingFailure;
  }
}
