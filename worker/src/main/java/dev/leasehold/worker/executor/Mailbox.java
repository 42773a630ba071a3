package dev.leasehold.worker.executor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one activation. Responses and exchange steps overtake requests, so work that has
 * begun finishes first. Requests from objects keep their order, and overtake clients' commands,
 * which would begin more work.
 */
final class Mailbox {
  /** While commands wait, one of them joins the requests after this many. */
  private static final int REQUESTS_PER_COMMAND = 8;

  // Each queue is null while it is empty: a new one costs less than the cache misses of an old one.
  private @Nullable ArrayDeque<Input> continuations;
  private @Nullable ArrayDeque<Input> requests;
  private @Nullable ArrayDeque<Input> commands;
  private int overtakingCount;

  /** Inputs that were taken from the other queues but may not run yet. */
  private @Nullable List<Input> held;

  void add(Input input) {
    if (input instanceof Input.FromClient) {
      if (commands == null) {
        commands = new ArrayDeque<>(1);
      }
      commands.addLast(input);
      return;
    }
    getQueue(input).addLast(input);
    if (commands != null && ++overtakingCount % REQUESTS_PER_COMMAND == 0) {
      Input command = takeCommand(commands);
      getQueue(command).addLast(command);
    }
  }

  @Nullable Input poll() {
    Input input = null;
    if (continuations != null) {
      input = continuations.removeFirst();
      continuations = continuations.isEmpty() ? null : continuations;
    } else if (requests != null) {
      input = requests.removeFirst();
      requests = requests.isEmpty() ? null : requests;
    } else if (commands != null) {
      input = takeCommand(commands);
    }
    return input;
  }

  boolean hasRunnableInput() {
    return continuations != null || requests != null || commands != null;
  }

  boolean hasOnlyCommands() {
    return commands != null && continuations == null && requests == null;
  }

  boolean hasHeldInput() {
    return held != null && !held.isEmpty();
  }

  int getHeldCount() {
    return held == null ? 0 : held.size();
  }

  /** Sets aside an input from {@link #poll} until {@link #restoreHeld}. */
  void hold(Input input) {
    if (held == null) {
      held = new ArrayList<>();
    }
    held.add(input);
  }

  /** Puts the held inputs back in their original order, before all others. */
  void restoreHeld() {
    if (held != null) {
      held.reversed().forEach(input -> getQueue(input).addFirst(input));
      held = null;
    }
  }

  /**
   * Keeps the order per sender when {@code polled} overtakes held inputs. Returns the earliest held
   * message of its sender and puts {@code polled} back, or returns {@code polled} if there is none.
   */
  Input takeEarliestOfSender(Input.FromObject polled) {
    for (int index = 0; held != null && index < held.size(); index++) {
      if (held.get(index) instanceof Input.FromObject earlier
          && earlier.sender().equals(polled.sender())) {
        Input earliest = held.remove(index);
        getQueue(polled).addFirst(polled);
        return earliest;
      }
    }
    return polled;
  }

  void removeRequestsIf(Predicate<Input> filter) {
    if (held != null) {
      held.removeIf(filter);
    }
    if (requests != null && requests.removeIf(filter) && requests.isEmpty()) {
      requests = null;
    }
    if (commands != null && commands.removeIf(filter) && commands.isEmpty()) {
      commands = null;
    }
  }

  /** Removes all inputs and passes each to {@code onRemoved}. */
  void clear(Consumer<Input> onRemoved) {
    restoreHeld();
    for (Input input = poll(); input != null; input = poll()) {
      onRemoved.accept(input);
    }
  }

  private Input takeCommand(ArrayDeque<Input> queue) {
    Input command = queue.removeFirst();
    commands = queue.isEmpty() ? null : queue;
    return command;
  }

  private static boolean isContinuation(Input input) {
    return input instanceof Input.FromObject message
        ? !(message.message() instanceof ObjectMessage.Request)
        : (input instanceof Input.FromQuery query
            && !(query.message() instanceof ObjectMessage.Request));
  }

  private ArrayDeque<Input> getQueue(Input input) {
    if (isContinuation(input)) {
      if (continuations == null) {
        continuations = new ArrayDeque<>(1);
      }
      return continuations;
    }
    if (requests == null) {
      requests = new ArrayDeque<>(1);
    }
    return requests;
  }
}
