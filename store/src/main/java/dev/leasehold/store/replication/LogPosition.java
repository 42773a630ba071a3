package dev.leasehold.store.replication;

/** The term and index of a log entry, ordered as Raft orders logs by completeness. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition NONE = new LogPosition(0, 0);
  static final LogPosition MAX = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
