package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.script.LedgerView;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ServiceCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A host that queues operations and lists the other effects as text. */
class TestHost implements ScriptHost, LedgerView {
  /** {@code arguments} is null for an exchange. */
  record Operation(long handlerId, int index, String target, byte[] arguments) {}

  final List<Operation> operations = new ArrayList<>();
  final List<String> effects = new ArrayList<>();
  final List<String> logLines = new ArrayList<>();
  final List<String> items = new ArrayList<>();
  final Map<Integer, LoadedRelease> releases = new HashMap<>();
  long balance;
  private long timeMillis = 1_000_000;
  private long seed;

  @Override
  public LoadedRelease getRelease(int number) {
    return releases.get(number);
  }

  @Override
  public long getWallTimeMillis() {
    return timeMillis++;
  }

  @Override
  public long nextRandomSeed() {
    return seed++;
  }

  @Override
  public long getTickNumber() {
    return 7;
  }

  @Override
  public long getElapsedMillis() {
    return 2000;
  }

  @Override
  public LedgerView getLedger() {
    return this;
  }

  @Override
  public byte[] createAttachment() {
    return new byte[] {42};
  }

  @Override
  public void call(
      long handlerId,
      int operationIndex,
      String target,
      String method,
      byte[] arguments,
      boolean queryOnly) {
    operations.add(new Operation(handlerId, operationIndex, target, arguments));
  }

  @Override
  public void create(
      long handlerId, int operationIndex, String objectId, byte[] arguments, String holder) {
    effects.add("create " + objectId + " in " + holder);
    operations.add(new Operation(handlerId, operationIndex, objectId, arguments));
  }

  @Override
  public long getObjectVersion() {
    return 1;
  }

  @Override
  public void sleep(long handlerId, int operationIndex, long delayMillis) {
    effects.add("sleep " + delayMillis);
    operations.add(new Operation(handlerId, operationIndex, "", "null".getBytes(UTF_8)));
  }

  @Override
  public void destroy(long handlerId, int operationIndex, boolean whenIdle) {
    effects.add("destroy");
    operations.add(new Operation(handlerId, operationIndex, "", "null".getBytes(UTF_8)));
  }

  @Override
  public void exchange(long handlerId, int operationIndex, boolean isAtomicBlock) {
    operations.add(new Operation(handlerId, operationIndex, "", null));
  }

  @Override
  public void send(List<String> targets, String method, byte[] arguments) {
    effects.add("send " + targets + " " + method + " " + new String(arguments, UTF_8));
  }

  @Override
  public void emit(ObjectEvent event) {
    String audience =
        event.kind() == ObjectEvent.Kind.PUBLIC ? "" : " " + event.kind() + event.subjects();
    effects.add("emit " + event.name() + " " + new String(event.data(), UTF_8) + audience);
  }

  @Override
  public void setTimer(String name, long delayMillis, String method, byte[] arguments) {
    effects.add("setTimer " + name + " " + delayMillis + " " + method);
  }

  @Override
  public void cancelTimer(String name) {
    effects.add("cancelTimer " + name);
  }

  @Override
  public void setTicking(boolean ticking) {
    effects.add("setTicking " + ticking);
  }

  @Override
  public void log(String level, String message) {
    logLines.add(level + " " + message);
  }

  @Override
  public String getHolder() {
    return null;
  }

  @Override
  public boolean hasItem(String item) {
    return items.contains(item);
  }

  @Override
  public int getItemCount() {
    return items.size();
  }

  @Override
  public long getItemSequence(String item) {
    return List.copyOf(items).indexOf(item) + 1L;
  }

  @Override
  public int getCursorKey() {
    return 0;
  }

  @Override
  public List<String> listItems(String type, long afterSequence, int limit) {
    return items.stream().skip(afterSequence).limit(limit).toList();
  }

  @Override
  public List<String> listReservedItems() {
    return List.of();
  }

  @Override
  public long getBalance(String currency) {
    return balance;
  }

  @Override
  public long getReservedBalance(String currency) {
    return 0;
  }

  @Override
  public long getBalanceCapacity(String currency) {
    return (1L << 53) - 1 - balance;
  }

  @Override
  public void adjustBalance(String currency, long difference) {
    balance += difference;
  }

  @Override
  public void callService(long handlerId, int operationIndex, ServiceCall call) {
    effects.add("callService " + call.service() + " " + call.method());
  }

  @Override
  public void publish(String topic, byte[] data) {
    effects.add("publish " + topic + " " + new String(data, UTF_8));
  }

  @Override
  public void changeBalance(String currency, long difference) {
    adjustBalance(currency, difference);
  }
}
