package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Corrects the key list numbers of a delta that version 0.1.0 may have written. It searches for
 * every {@link KeyListNumbering} under which the delta is well-formed and fits the preceding state.
 */
public final class KeyListRepair {
  private static final int MAX_SCAN_COUNT = 256;

  private final StateTree tree;
  private final byte[] delta;

  /** The references under each hypothesis that fits, without duplicates. */
  private final List<List<KeyListNumbering.Reference>> solutions = new ArrayList<>();

  /** The first choices of each hypothesis that has not been tried. */
  private final ArrayDeque<List<Integer>> untriedChoices = new ArrayDeque<>(List.of(List.of()));

  private KeyListRepair(StateTree tree, byte[] delta) {
    this.tree = tree;
    this.delta = delta;
  }

  /**
   * Returns the next {@code delta} of the loading {@code tree} with today's numbers. If several
   * results are possible, it returns one, and {@link StateTree#findAmbiguity} reports its objects.
   *
   * @param isCertainlyLegacy whether no later version can have written {@code delta}
   */
  public static byte[] repairDelta(StateTree tree, byte[] delta, boolean isCertainlyLegacy) {
    return DeltaEncoder.hasNumberingMarker(delta)
        ? delta
        : new KeyListRepair(tree, delta).search(isCertainlyLegacy);
  }

  private byte[] search(boolean isCertainlyLegacy) {
    if (!isCertainlyLegacy) {
      testHypothesis(/* skipsPrivateLists= */ false, List.of());
    }
    for (int count = 0;
        count < MAX_SCAN_COUNT && solutions.size() < 2 && !untriedChoices.isEmpty();
        count++) {
      testHypothesis(/* skipsPrivateLists= */ true, untriedChoices.removeLast());
    }
    if (solutions.isEmpty() && !untriedChoices.isEmpty()) {
      throw new DecodingException(
          "A delta of Leasehold 0.1.0 fits none of the first "
              + MAX_SCAN_COUNT
              + " numberings of its key lists");
    }
    if (solutions.isEmpty()) {
      return delta;
    }
    if (solutions.size() > 1 || !untriedChoices.isEmpty()) {
      solutions.stream()
          .flatMap(List::stream)
          .forEach(reference -> tree.addCandidateKeys(reference.nodeId(), reference.keys()));
    }
    return replaceNumbers(solutions.getFirst());
  }

  private void testHypothesis(boolean skipsPrivateLists, List<Integer> firstChoices) {
    List<Integer> choices = new ArrayList<>();
    KeyListNumbering numbering =
        new KeyListNumbering(
            tree, skipsPrivateLists, count -> chooseNext(firstChoices, choices, count));
    try {
      new DeltaScanner(new ValueDecoder(delta, requireNonNull(tree.nodesById)), numbering)
          .scanDelta();
    } catch (DecodingException _) {
      // The delta refutes this hypothesis.
      return;
    }
    if (numbering.skipsOnlyChangedObjects() && !solutions.contains(numbering.references)) {
      solutions.add(numbering.references);
    }
  }

  /** Follows {@code firstChoices}. After them, it chooses 0 and queues the alternatives. */
  private int chooseNext(List<Integer> firstChoices, List<Integer> choices, int alternativeCount) {
    if (choices.size() < firstChoices.size()) {
      choices.add(firstChoices.get(choices.size()));
    } else {
      for (int alternative = 1; alternative < alternativeCount; alternative++) {
        untriedChoices.add(Stream.concat(choices.stream(), Stream.of(alternative)).toList());
      }
      choices.add(0);
    }
    return choices.getLast();
  }

  private byte[] replaceNumbers(List<KeyListNumbering.Reference> references) {
    ByteWriter output = new ByteWriter(delta.length);
    int offset = 0;
    for (KeyListNumbering.Reference reference : references) {
      output.writeRaw(delta, offset, reference.startOffset() - offset);
      output.writeInt(reference.position());
      offset = reference.endOffset();
    }
    output.writeRaw(delta, offset, delta.length - offset);
    return output.toByteArray();
  }
}
