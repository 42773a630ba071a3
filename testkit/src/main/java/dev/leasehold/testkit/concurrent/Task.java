package dev.leasehold.testkit.concurrent;

/** A blocking operation. */
@FunctionalInterface
public interface Task {
  void run() throws Exception;
}
