package dev.leasehold.benchmark.load;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends given commands, beside the players' load, through a few connections of its own. */
public final class CommandSender implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 32;

  private record QueueClient(String token, Queue<Command> commands) implements SimulatedClient {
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
      return commands.remove();
    }
  }

  private final Queue<Command> unsentCommands = new ConcurrentLinkedQueue<>();
  private final LoadGenerator generator;

  /** Returns once it is connected. */
  public CommandSender(
      Supplier<List<URI>> gatewayUrls,
      String token,
      @Nullable Path authorityFile,
      Violations violations)
      throws IOException, InterruptedException {
    generator = new LoadGenerator(SocketProvider.createDirect(1, authorityFile));
    int connectionCount = Math.clamp(gatewayUrls.get().size(), 1, MAX_CONNECTION_COUNT);
    generator.connectClients(
        Collections.nCopies(connectionCount, new QueueClient(token, unsentCommands)),
        gatewayUrls,
        /* seed= */ 0,
        violations);
  }

  /** Returns at once. Each command is retried until it has a final reply. */
  public void sendCommands(List<Command> commands) {
    unsentCommands.addAll(commands);
    generator.sendCommands(commands.size());
  }

  @Override
  public void close() {
    generator.close();
  }
}
