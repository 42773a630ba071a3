package dev.leasehold.store.shard.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A set of distinct rows that changes more often than it is read. It is partitioned by key range
 * into unsorted buckets, which a scan sorts. An insertion searches only the buckets' bounds, which
 * stay in the CPU's cache, and a removal compares nothing.
 */
final class RowBuckets {
  private static final int MAX_BUCKET_SIZE = 256;

  /** By inclusive lower bound. The first bound is empty, and its bucket is never removed. */
  private final TreeMap<byte[], Bucket> buckets = new TreeMap<>(Arrays::compareUnsigned);

  /** The handle by which a row is removed. */
  static final class Row {
    private final byte[] bytes;
    private Bucket bucket;
    private int index;

    private Row(byte[] bytes, Bucket bucket) {
      this.bytes = bytes;
      this.bucket = bucket;
    }
  }

  private static final class Bucket {
    final byte[] lowerBound;
    final List<Row> rows = new ArrayList<>();

    Bucket(byte[] lowerBound) {
      this.lowerBound = lowerBound;
    }

    void appendRow(Row row) {
      row.bucket = this;
      row.index = rows.size();
      rows.add(row);
    }

    /** Sorts in place, so that the next call is linear if few rows change meanwhile. */
    List<Row> sortRows() {
      rows.sort(Comparator.comparing(row -> row.bytes, Arrays::compareUnsigned));
      for (int index = 0; index < rows.size(); index++) {
        rows.get(index).index = index;
      }
      return rows;
    }
  }

  RowBuckets() {
    addBucket(new byte[0]);
  }

  Row addRow(byte[] bytes) {
    Bucket bucket = requireNonNull(buckets.floorEntry(bytes)).getValue();
    Row row = new Row(bytes, bucket);
    bucket.appendRow(row);
    if (bucket.rows.size() > MAX_BUCKET_SIZE) {
      List<Row> upperRows = bucket.sortRows().subList(MAX_BUCKET_SIZE / 2, bucket.rows.size());
      upperRows.forEach(addBucket(upperRows.getFirst().bytes)::appendRow);
      upperRows.clear();
    }
    return row;
  }

  void removeRow(Row row) {
    Bucket bucket = row.bucket;
    Row last = bucket.rows.removeLast();
    if (row.index < bucket.rows.size()) {
      bucket.rows.set(row.index, last);
      last.index = row.index;
    } else if (bucket.rows.isEmpty() && bucket.lowerBound.length > 0) {
      buckets.remove(bucket.lowerBound);
    }
  }

  /**
   * Visits the rows from {@code fromRow} and below {@code toRow}, while {@code visitor} is true.
   */
  void scanRows(byte[] fromRow, byte[] toRow, boolean isReverse, Predicate<byte[]> visitor) {
    NavigableMap<byte[], Bucket> range =
        buckets.subMap(buckets.floorKey(fromRow), true, toRow, false);
    for (Bucket bucket : (isReverse ? range.descendingMap() : range).values()) {
      List<Row> rows = bucket.sortRows();
      for (Row row : isReverse ? rows.reversed() : rows) {
        if (Arrays.compareUnsigned(row.bytes, fromRow) >= 0
            && Arrays.compareUnsigned(row.bytes, toRow) < 0
            && !visitor.test(row.bytes)) {
          return;
        }
      }
    }
  }

  private Bucket addBucket(byte[] lowerBound) {
    Bucket bucket = new Bucket(lowerBound);
    buckets.put(lowerBound, bucket);
    return bucket;
  }
}
