package dev.leasehold.store.control;

import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's state for one link: its open long poll and the commands that wait for the next. */
final class ClientSession {
  private static final int MAX_QUEUED_COMMANDS = 64;

  private final Supplier<ClusterConfiguration> configuration;
  private final LinkedHashMap<Long, NodeCommand> commands = new LinkedHashMap<>();
  private @Nullable Consumer<ControlResponse> poll;
  private long knownVersion;
  private OptionalLong firstHeartbeatNanos = OptionalLong.empty();

  ClientSession(Supplier<ClusterConfiguration> configuration) {
    this.configuration = configuration;
  }

  void recordHeartbeatTime(long nowNanos) {
    firstHeartbeatNanos = OptionalLong.of(firstHeartbeatNanos.orElse(nowNanos));
  }

  long getFirstHeartbeatNanos() {
    return firstHeartbeatNanos.orElseThrow();
  }

  void acceptPoll(long version, Consumer<ControlResponse> responder) {
    knownVersion = version;
    poll = responder;
    answerIfUpdated();
  }

  void sendCommand(long commandId, NodeCommand command) {
    commands.put(commandId, command);
    if (commands.size() > MAX_QUEUED_COMMANDS) {
      commands.pollFirstEntry();
    }
    answerPoll();
  }

  void answerIfUpdated() {
    if (!commands.isEmpty() || configuration.get().version() > knownVersion) {
      answerPoll();
    }
  }

  void answerPoll() {
    if (poll != null) {
      poll.accept(new ControlResponse.Update(configuration.get(), new LinkedHashMap<>(commands)));
      poll = null;
      commands.clear();
    }
  }
}
