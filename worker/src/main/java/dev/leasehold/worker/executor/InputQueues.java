package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queues of many mailboxes, as circular linked lists in shared arrays. A queue is the index of
 * its last node, or {@link #EMPTY}, and each modifying method returns the new value. A mailbox
 * therefore stores no reference, which the next young collection would have to scan
 * (journal/decisions/execution/executor-cost.md). The leader's delivery window bounds the arrays.
 */
final class InputQueues {
  static final int EMPTY = 0;

  private static final int INITIAL_CAPACITY = 16;

  private @Nullable Input[] inputs = new Input[INITIAL_CAPACITY];
  private int[] nextNodes = new int[INITIAL_CAPACITY];
  private int firstFreeNode = EMPTY;
  private int maxUsedNode = EMPTY;
  private int inputCount;

  int addFirst(int queue, Input input) {
    int node = insertFirstNode(queue, input);
    return queue == EMPTY ? node : queue;
  }

  int addLast(int queue, Input input) {
    return insertFirstNode(queue, input);
  }

  Input getFirst(int queue) {
    return requireNonNull(inputs[nextNodes[queue]], "queue is empty");
  }

  /** Requires that {@code queue} is not empty. */
  int removeFirst(int queue) {
    int node = nextNodes[queue];
    nextNodes[queue] = nextNodes[node];
    inputs[node] = null;
    nextNodes[node] = firstFreeNode;
    firstFreeNode = node;
    if (--inputCount == 0) {
      // After a backlog, the free list is scattered, and each of its nodes would be a cache miss.
      firstFreeNode = EMPTY;
      maxUsedNode = EMPTY;
    }
    return node == queue ? EMPTY : queue;
  }

  int removeIf(int queue, Predicate<Input> filter) {
    int kept = EMPTY;
    while (queue != EMPTY) {
      Input input = getFirst(queue);
      queue = removeFirst(queue);
      if (!filter.test(input)) {
        kept = addLast(kept, input);
      }
    }
    return kept;
  }

  private int insertFirstNode(int queue, Input input) {
    int node = allocateNode();
    inputs[node] = input;
    inputCount++;
    if (queue == EMPTY) {
      nextNodes[node] = node;
    } else {
      nextNodes[node] = nextNodes[queue];
      nextNodes[queue] = node;
    }
    return node;
  }

  private int allocateNode() {
    int node = firstFreeNode;
    if (node != EMPTY) {
      firstFreeNode = nextNodes[node];
      return node;
    }
    if (maxUsedNode + 1 == inputs.length) {
      nextNodes = Arrays.copyOf(nextNodes, 2 * inputs.length);
      inputs = Arrays.copyOf(inputs, 2 * inputs.length);
    }
    return ++maxUsedNode;
  }
}
