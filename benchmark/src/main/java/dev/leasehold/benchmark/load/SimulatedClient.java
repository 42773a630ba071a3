package dev.leasehold.benchmark.load;

import java.util.List;

/** The user of one connection. One thread calls it. */
public interface SimulatedClient {
  /** When a client sends its commands. */
  enum Mode {
    /** One at a time. A command that falls due meanwhile waits, and its latency includes that. */
    SEQUENTIAL,
    /** Each when it falls due. */
    PIPELINED,
    /** Each when it falls due, and again after every second without a final reply. */
    RESENDING
  }

  String getToken();

  Mode getMode();

  Command createNextCommand();

  /** Creates an extra command of a burst. It may run at the same time as any other command. */
  default Command createExtraCommand() {
    return createNextCommand();
  }

  default List<Subscription> getSubscriptions() {
    return List.of();
  }
}
