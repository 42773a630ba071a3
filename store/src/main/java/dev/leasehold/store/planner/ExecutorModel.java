package dev.leasehold.store.planner;

import dev.leasehold.store.planner.ExecutorState.CostlyObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Predicts the <em>pressure</em> on one executor: the higher of its load and its weighted memory
 * usage. Each is linear in the number of ordinary objects.
 */
final class ExecutorModel {
  /**
   * The pressure of a full heap. It exceeds that of a saturated executor, since calls then fail.
   */
  private static final double MEMORY_PRESSURE = 1.6;

  private static final double SHORT_MEMORY_USAGE = 0.75;

  private static final double COSTLY_ERROR_SHARE = 0.15;

  private static final double MIN_DOMINANT_LOAD = 0.15;

  /** Smaller differences in the load per object are noise, or come from the mix of objects. */
  private static final double MIN_SPEED_RATIO = 1.5;

  private static final double MAX_SPEED_RATIO = 4;
  private static final double COLD_SPEED_FACTOR = 0.7;

  /** The means over all executors. */
  record Means(double objectCount, double loadPerObject, double bytesPerObject) {}

  /** What the executors of one worker share. */
  static final class Heap {
    int executorCount;
    long costlyBytes;

    /** The rest of {@link ExecutorState#usedBytes}. */
    long ordinaryBytes;
  }

  final int index;
  final ExecutorState state;

  /** The highest load first. */
  final List<CostlyObject> costlyObjects;

  private final Heap heap;
  private final double speed;
  private final double loadSlope;
  private final double memorySlope;
  private final double pressurePerByte;
  private double costlyLoad;

  /** The part of any level of load that it may reach. The rest is kept for a failover. */
  double levelShare = 1;

  ExecutorModel(
      int index, ExecutorState state, Heap heap, Means means, double typicalLoadPerObject) {
    this.index = index;
    this.state = state;
    this.heap = heap;
    costlyObjects = new ArrayList<>(state.costlyObjects());
    updateCostlyLoad();
    speed = computeSpeed(state.loadPerObject(), typicalLoadPerObject);
    pressurePerByte = state.limitBytes() == 0 ? 0 : MEMORY_PRESSURE / state.limitBytes();
    double dampedCount = LoadEstimator.dampCount(state.objectCount(), means.objectCount());
    loadSlope = Math.max(state.load().mean() / dampedCount, means.loadPerObject());
    memorySlope =
        pressurePerByte
            * Math.max(
                heap.ordinaryBytes / dampedCount, means.bytesPerObject() * heap.executorCount);
  }

  private static double computeSpeed(double loadPerObject, double typicalLoadPerObject) {
    double ratio = loadPerObject == 0 ? 1 : typicalLoadPerObject / loadPerObject;
    return Math.max(ratio, 1 / ratio) < MIN_SPEED_RATIO
        ? 1
        : Math.clamp(ratio, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
  }

  /**
   * Returns how many more ordinary objects fit below the pressure {@code level}, if the present
   * ones cause {@code ordinaryLoad}.
   */
  double countRoom(double level, double ordinaryLoad) {
    return Math.min(
        countSteps(level * levelShare - costlyLoad - ordinaryLoad, loadSlope),
        countSteps(level - getMemoryPressure(), memorySlope));
  }

  private static double countSteps(double distance, double slope) {
    return distance / Math.max(slope, 1e-12);
  }

  /** Returns the lower bound of the ordinary load, less the error of the costly one. */
  double getLowLoad() {
    return state.load().low() - getCostlyError();
  }

  /** Returns the expected ordinary load, plus the error of the costly one. */
  double getHighLoad() {
    return state.load().mean() + getCostlyError();
  }

  private double getCostlyError() {
    return COSTLY_ERROR_SHARE * costlyLoad;
  }

  /** Returns the expected load, in which the hottest object counts twice. */
  double getLoad() {
    return costlyLoad + state.load().mean();
  }

  double getMemoryPressure() {
    return pressurePerByte * (heap.costlyBytes + heap.ordinaryBytes);
  }

  /** Returns whether one object takes a large part of this executor's time. */
  boolean hasDominantObject() {
    return getHottestLoad() >= MIN_DOMINANT_LOAD;
  }

  boolean isMemoryShort() {
    return getMemoryPressure() >= MEMORY_PRESSURE * SHORT_MEMORY_USAGE;
  }

  /** Returns the load of {@code objectCount} of its ordinary objects. */
  double estimateLoad(int objectCount) {
    return Math.min(loadSlope, state.load().mean() / Math.max(1, state.objectCount()))
        * objectCount;
  }

  /** Returns the load that would remain without this shard's ordinary objects. */
  double getFixedLoad() {
    return computeFixedLoad(state.load().mean());
  }

  /** Recent reports may still count a hot object as ordinary, and it may have left since. */
  double getLeastFixedLoad() {
    return computeFixedLoad(state.load().low());
  }

  private double computeFixedLoad(double ordinaryLoad) {
    return costlyLoad + Math.max(0, ordinaryLoad - loadSlope * state.objectCount());
  }

  /** As {@link #getFixedLoad}, for the pressure of memory. */
  double getFixedMemory() {
    return pressurePerByte * heap.costlyBytes
        + Math.max(0, pressurePerByte * heap.ordinaryBytes - memorySlope * state.objectCount());
  }

  /** Returns {@link #getFixedLoad} after {@code object} has arrived from {@code source}. */
  double predictFixedLoad(CostlyObject object, ExecutorModel source) {
    boolean isColder = state.isCold() && !source.state.isCold();
    double load = convertLoad(object, source) / (isColder ? COLD_SPEED_FACTOR : 1);
    return getFixedLoad() + load + Math.max(0, load - getHottestLoad());
  }

  /** Returns {@link #getFixedMemory} after {@code object} has arrived from {@code source}. */
  double predictFixedMemory(CostlyObject object, ExecutorModel source) {
    return getFixedMemory() + (heap.equals(source.heap) ? 0 : pressurePerByte * object.heapBytes());
  }

  /** Returns the part of {@link #getFixedMemory} that {@code object} causes. */
  double getMemoryPressure(CostlyObject object) {
    return pressurePerByte * object.heapBytes();
  }

  void takeObject(CostlyObject object, ExecutorModel source) {
    source.costlyObjects.remove(object);
    source.heap.costlyBytes -= object.heapBytes();
    source.updateCostlyLoad();
    costlyObjects.add(
        new CostlyObject(
            object.objectId(),
            convertLoad(object, source),
            object.heapBytes(),
            /* isMovable= */ false));
    heap.costlyBytes += object.heapBytes();
    updateCostlyLoad();
  }

  private double convertLoad(CostlyObject object, ExecutorModel source) {
    return object.load() * source.speed / speed;
  }

  private double getHottestLoad() {
    return costlyObjects.isEmpty() ? 0 : costlyObjects.getFirst().load();
  }

  /**
   * The hottest object counts twice: it cannot be split, so its executor needs room for a burst.
   */
  private void updateCostlyLoad() {
    costlyObjects.sort(Comparator.comparingDouble(CostlyObject::load).reversed());
    costlyLoad = getHottestLoad();
    for (CostlyObject object : costlyObjects) {
      costlyLoad += object.load();
    }
  }
}
