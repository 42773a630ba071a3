package dev.leasehold.benchmark;

import java.util.Locale;

/** A disturbance that the world benchmark applies under load. */
public enum Fault {
  /** SIGKILL for a worker with the median number of objects. */
  WORKER_KILL,
  /** SIGSTOP for such a worker, and SIGCONT at the end of the phase. */
  WORKER_PAUSE,
  /** SIGKILL for the worker that runs the auction house. */
  AUCTION_KILL,
  /** SIGKILL for the store node that leads the most shards. */
  STORE_KILL,
  /** A new release that migrates the state of every orc. */
  HOT_SWAP,
  /** SIGKILL for every node, followed by a start of all. */
  RESTART,
  /** Three times the command rate. */
  BURST,
  /** Twice the commands to the auction house, with the other commands at their usual rate. */
  AUCTION_PEAK;

  /** Returns the name used on the command line, such as "worker-kill". */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
