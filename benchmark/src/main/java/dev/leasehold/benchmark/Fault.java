package dev.leasehold.benchmark;

import java.util.Locale;

/** A disturbance that the benchmark applies under load. */
public enum Fault {
  /** The full load arrives at once on nodes that have had none. It replaces the warm-up. */
  COLD_START(false),
  /** SIGKILL for a worker with the median number of objects. */
  WORKER_KILL(true),
  /** SIGSTOP for such a worker, and SIGKILL at the end of the phase. */
  WORKER_SILENCE(true),
  /** SIGSTOP for such a worker, and SIGCONT at the end of the phase. */
  WORKER_PAUSE(true),
  /** Such a worker runs a fifth of the time, until the end of the phase. */
  WORKER_SLOW(true),
  /** SIGKILL for the worker that runs the auction house, or another workload's hot object. */
  AUCTION_KILL(true),
  /** SIGSTOP for that worker, and SIGKILL at the end of the phase. */
  AUCTION_SILENCE(true),
  /** That worker runs a fifth of the time. */
  AUCTION_SLOW(true),
  /** SIGKILL for the store node that leads the most shards. */
  STORE_KILL(true),
  /** SIGSTOP for that node, and SIGKILL at the end of the phase. */
  STORE_SILENCE(true),
  /** That node runs a fifth of the time. */
  STORE_SLOW(true),
  /** SIGKILL for that node and a tenth of the workers together. */
  STORE_AND_WORKERS_KILL(true),
  /** SIGKILL for a separate gateway. */
  GATEWAY_KILL(true),
  /** SIGKILL for all nodes in the zone, one of three, of the node that leads the most shards. */
  ZONE_KILL(true),
  /** The zone with two of five store nodes is killed, and stays down while two leaders restart. */
  ZONE_AND_STORE_KILL(true),
  /** SIGKILL for a majority of the last shard's replicas. */
  SHARD_OUTAGE(true),
  /** As many new workers as there are. They stay. */
  SCALE_OUT(true),
  /** SIGTERM for half of the workers at once, which start again at the end of the phase. */
  SCALE_IN(true),
  /** Three more shards, which stay. */
  SHARD_ADD(false),
  /** The removal of all shards but the first. */
  SHARD_REMOVE(false),
  /** A new release that migrates the state of every object of the most frequent ticking type. */
  HOT_SWAP(false),
  /** One cut of {@code backup --follow}. The first such phase copies the whole world. */
  ARCHIVE(false),
  /** SIGTERM and a new start for one node after another. */
  ROLLING_RESTART(true),
  /** SIGKILL for every node, followed by a start of all. */
  RESTART(true),
  /** A multiple of the command rate, from clients that resend each second without backoff. */
  BURST(false),
  /** More commands to the hot object, with the other commands at their usual rate. */
  AUCTION_PEAK(false);

  private final boolean sendsSignals;

  Fault(boolean sendsSignals) {
    this.sendsSignals = sendsSignals;
  }

  /** Returns whether the fault needs a local cluster. */
  public boolean sendsSignals() {
    return sendsSignals;
  }

  /** Returns whether the nodes must be started with zones. */
  public boolean needsZones() {
    return this == ZONE_KILL || this == ZONE_AND_STORE_KILL;
  }

  /** Returns the name used on the command line, such as "worker-kill". */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
