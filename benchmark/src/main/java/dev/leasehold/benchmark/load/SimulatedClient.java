package dev.leasehold.benchmark.load;

/** The user of one connection. One thread calls it, and it has one command in flight at most. */
public interface SimulatedClient {
  String getToken();

  Command createNextCommand();
}
