package dev.leasehold.benchmark.load;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends given commands, beside the players' load, through threads and connections of its own. The
 * commands of one {@link #sendCommands} take one system call per connection.
 */
public final class CommandSender implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  /** Spreads the commands over the gateways and their threads. */
  private static final int CONNECTION_COUNT = 32;

  private record UnsentCommand(Command command, long dueNanos) {}

  private final Queue<UnsentCommand> unsentCommands = new ConcurrentLinkedQueue<>();
  private final LongAccumulator maxDelayNanos = new LongAccumulator(Math::max, 0);
  private final LoadGenerator generator;

  /** Returns once it is connected. */
  public CommandSender(
      Supplier<List<URI>> gatewayUrls,
      String token,
      @Nullable Path authorityFile,
      Violations violations)
      throws IOException {
    generator = new LoadGenerator(THREAD_COUNT, authorityFile);
    generator.connectClients(
        Collections.nCopies(CONNECTION_COUNT, new QueueClient(token)),
        /* earlierClientCount= */ 0,
        gatewayUrls,
        /* seed= */ 0,
        violations);
  }

  /**
   * Returns at once. Each command is retried until it has a final reply.
   *
   * @param dueNanos when the commands should have been sent
   */
  public void sendCommands(List<Command> commands, long dueNanos) {
    commands.forEach(command -> unsentCommands.add(new UnsentCommand(command, dueNanos)));
    generator.sendCommands(commands.size());
  }

  /** Returns the longest time from a command's {@code dueNanos} to its first attempt. */
  public long getMaxDelayNanos() {
    return maxDelayNanos.get();
  }

  @Override
  public void close() {
    generator.close();
  }

  private final class QueueClient implements SimulatedClient {
    private final String token;

    QueueClient(String token) {
      this.token = token;
    }

    @Override
    public String getToken() {
      return token;
    }

    @Override
    public Mode getMode() {
      return Mode.PIPELINED;
    }

    @Override
    public Command createNextCommand() {
      UnsentCommand next = unsentCommands.remove();
      maxDelayNanos.accumulate(System.nanoTime() - next.dueNanos());
      return next.command();
    }
  }
}
