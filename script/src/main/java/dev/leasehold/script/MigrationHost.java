package dev.leasehold.script;

import dev.leasehold.protocol.object.ObjectEvent;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The host of a trial migration. A migration has no {@code ctx}, so it can use only the clock,
 * random numbers and the console, whose output is dropped.
 */
public final class MigrationHost implements ScriptHost {
  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long nextRandomSeed() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public void log(String level, String message) {}

  @Override
  public LoadedRelease getRelease(int number) {
    throw createContextError();
  }

  @Override
  public long getTickNumber() {
    throw createContextError();
  }

  @Override
  public long getElapsedMillis() {
    throw createContextError();
  }

  @Override
  public long getObjectVersion() {
    throw createContextError();
  }

  @Override
  public LedgerView getLedger() {
    throw createContextError();
  }

  @Override
  public byte[] createAttachment() {
    throw createContextError();
  }

  @Override
  public void call(
      long handlerId,
      int operationIndex,
      String target,
      String method,
      byte[] arguments,
      boolean queryOnly) {
    throw createContextError();
  }

  @Override
  public void create(
      long handlerId,
      int operationIndex,
      String objectId,
      byte[] arguments,
      @Nullable String holder) {
    throw createContextError();
  }

  @Override
  public void destroy(long handlerId, int operationIndex, boolean whenIdle) {
    throw createContextError();
  }

  @Override
  public void sleep(long handlerId, int operationIndex, long delayMillis) {
    throw createContextError();
  }

  @Override
  public void exchange(long handlerId, int operationIndex, boolean isAtomicBlock) {
    throw createContextError();
  }

  @Override
  public void send(List<String> targets, String method, byte[] arguments) {
    throw createContextError();
  }

  @Override
  public void emit(ObjectEvent event) {
    throw createContextError();
  }

  @Override
  public void callService(long handlerId, int operationIndex, ServiceCall call) {
    throw createContextError();
  }

  @Override
  public void publish(String topic, byte[] data) {
    throw createContextError();
  }

  @Override
  public void changeBalance(String currency, long difference) {
    throw createContextError();
  }

  @Override
  public void setTimer(String name, long delayMillis, String method, byte[] arguments) {
    throw createContextError();
  }

  @Override
  public void cancelTimer(String name) {
    throw createContextError();
  }

  @Override
  public void setTicking(boolean ticking) {
    throw createContextError();
  }

  private static IllegalStateException createContextError() {
    return new IllegalStateException("A migration has no ctx");
  }
}
