package dev.leasehold.admin.concurrent;

/** A blocking operation. */
@FunctionalInterface
public interface Task {
  void run() throws Exception;
}
