package dev.leasehold.worker.executor;

import static dev.leasehold.worker.executor.InputQueues.EMPTY;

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

  private final InputQueues queues;

  /** The inputs that a lock has held back. They precede all others, which could lock again. */
  private int overdue = EMPTY;

  private boolean isAfterLock;
  private int continuations = EMPTY;
  private int requests = EMPTY;
  private int commands = EMPTY;
  private int overtakingCount;
  private int clientMessageCount;
  private int commandCount;

  /** Inputs that were taken from the other queues but may not run yet. */
  private @Nullable List<Input> held;

  Mailbox(InputQueues queues) {
    this.queues = queues;
  }

  void add(Input input) {
    countInput(input, 1);
    if (input instanceof Input.FromClient) {
      commands = queues.addLast(commands, input);
      return;
    }
    if (isContinuation(input)) {
      continuations = queues.addLast(continuations, input);
    } else {
      requests = queues.addLast(requests, input);
    }
    if (commands != EMPTY && ++overtakingCount % REQUESTS_PER_COMMAND == 0) {
      requests = queues.addLast(requests, queues.getFirst(commands));
      commands = queues.removeFirst(commands);
    }
  }

  @Nullable Input peek() {
    int queue =
        overdue != EMPTY
            ? overdue
            : continuations != EMPTY ? continuations : requests != EMPTY ? requests : commands;
    return queue == EMPTY ? null : queues.getFirst(queue);
  }

  @Nullable Input poll() {
    Input input = peek();
    if (overdue != EMPTY) {
      overdue = queues.removeFirst(overdue);
    } else if (continuations != EMPTY) {
      continuations = queues.removeFirst(continuations);
    } else if (requests != EMPTY) {
      requests = queues.removeFirst(requests);
    } else if (commands != EMPTY) {
      commands = queues.removeFirst(commands);
    }
    if (input != null) {
      countInput(input, -1);
    }
    return input;
  }

  boolean hasRunnableInput() {
    return hasContinuation() || requests != EMPTY || commands != EMPTY;
  }

  boolean hasContinuation() {
    return continuations != EMPTY || overdue != EMPTY;
  }

  boolean hasCommand() {
    return commandCount > 0;
  }

  /** See {@link Input#isClientMessage}. */
  boolean hasClientMessage() {
    return clientMessageCount > 0;
  }

  /**
   * Returns whether {@code message} would overtake no input if it ran now, or only as a response
   * may.
   */
  boolean wouldRunNext(ObjectMessage message) {
    return !hasHeldInput() && (message.isContinuation() ? !hasContinuation() : !hasRunnableInput());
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
      held.reversed().forEach(this::addFirst);
      held = null;
    }
  }

  /** Like {@link #restoreHeld}, and no response or exchange step overtakes those inputs. */
  void restoreHeldAfterLock() {
    isAfterLock = true;
    restoreHeld();
  }

  /** Holds from {@link #restoreHeldAfterLock} until {@link #clearAfterLock}. */
  boolean isAfterLock() {
    return isAfterLock;
  }

  boolean hasOverdueInput() {
    return overdue != EMPTY;
  }

  /** Requires that no input is overdue. */
  void clearAfterLock() {
    isAfterLock = false;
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
        addFirst(polled);
        return earliest;
      }
    }
    return polled;
  }

  void removeRequestsIf(Predicate<Input> filter) {
    if (held != null) {
      held.removeIf(filter);
    }
    Predicate<Input> countingFilter =
        input -> {
          boolean isRemoved = filter.test(input);
          countInput(input, isRemoved ? -1 : 0);
          return isRemoved;
        };
    overdue = queues.removeIf(overdue, countingFilter);
    requests = queues.removeIf(requests, countingFilter);
    commands = queues.removeIf(commands, countingFilter);
  }

  /** Removes all inputs and passes each to {@code onRemoved}. */
  void clear(Consumer<Input> onRemoved) {
    restoreHeld();
    for (Input input = poll(); input != null; input = poll()) {
      onRemoved.accept(input);
    }
  }

  private static boolean isContinuation(Input input) {
    return input instanceof Input.FromObject message
        ? message.message().isContinuation()
        : (input instanceof Input.FromQuery query && query.message().isContinuation());
  }

  private void countInput(Input input, int difference) {
    if (input instanceof Input.FromClient) {
      commandCount += difference;
    }
    if (input.isClientMessage()) {
      clientMessageCount += difference;
    }
  }

  private void addFirst(Input input) {
    countInput(input, 1);
    if (isAfterLock) {
      overdue = queues.addFirst(overdue, input);
    } else if (isContinuation(input)) {
      continuations = queues.addFirst(continuations, input);
    } else {
      requests = queues.addFirst(requests, input);
    }
  }
}
