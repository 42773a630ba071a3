package dev.leasehold.script.engine;

import dev.leasehold.script.HeapGuard;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/** The sections of one load, which {@link SavedLog} frees as it parses them, and its guard. */
public final class GuardedSections extends AbstractList<byte[]> {
  private static final byte[] TAKEN = {};

  final HeapGuard guard;
  private final List<byte[]> sections = new ArrayList<>();

  public GuardedSections(Iterable<byte[]> source, HeapGuard guard) {
    this.guard = guard;
    source.forEach(sections::add);
  }

  byte[] takeSection(int index) {
    return sections.set(index, TAKEN);
  }

  @Override
  public byte[] get(int index) {
    return sections.get(index);
  }

  @Override
  public int size() {
    return sections.size();
  }
}
