package dev.leasehold.testkit.chaos;

/** A blocking step of a test. */
@FunctionalInterface
public interface Action {
  void run() throws Exception;
}
