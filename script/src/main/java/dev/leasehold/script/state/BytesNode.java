package dev.leasehold.script.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** A {@code ByteArray} of fixed length. */
public final class BytesNode extends Node {
  private static final int WRITE = 1;

  final byte[] bytes;

  /** Takes ownership of {@code bytes}. */
  public BytesNode(byte[] bytes) {
    this.bytes = bytes;
  }

  public int size() {
    return bytes.length;
  }

  @Override
  int getPositionCount() {
    return bytes.length;
  }

  public byte[] read(int offset, int count) {
    Objects.checkFromIndexSize(offset, count, bytes.length);
    if (reads != null) {
      reads.recordBytes(bytes, offset, count);
    }
    return Arrays.copyOfRange(bytes, offset, offset + count);
  }

  /** Returns the contents without copying them. */
  byte[] getContents() {
    if (reads != null) {
      reads.recordBytes(bytes, 0, bytes.length);
    }
    return bytes;
  }

  public void write(Transaction transaction, int offset, byte[] source) {
    if (transaction.beginChange(this) instanceof BytesChange change) {
      change.originals.add(new Range(offset, read(offset, source.length)));
    }
    System.arraycopy(source, 0, bytes, offset, source.length);
  }

  @Override
  public void visitEntries(EntryVisitor visitor) {}

  @Override
  Change createChange() {
    return new BytesChange();
  }

  @Override
  boolean skipOperands(int code, ValueDecoder decoder) {
    decoder.readInt();
    decoder.readBytes();
    return false;
  }

  @Override
  void applyOperations(Transaction transaction, ValueDecoder decoder) {
    while (decoder.readInt() != Change.END) {
      write(transaction, decoder.readInt(), decoder.readBytes());
    }
  }

  private record Range(int offset, byte[] bytes) {}

  private final class BytesChange extends Change {
    final List<Range> originals = new ArrayList<>(2);

    @Override
    Node getNode() {
      return BytesNode.this;
    }

    @Override
    void undo() {
      for (Range range : originals.reversed()) {
        System.arraycopy(range.bytes, 0, bytes, range.offset, range.bytes.length);
      }
    }

    /** Merges overlapping and adjacent ranges. */
    @Override
    void encode(DeltaEncoder encoder) {
      List<Range> ranges = new ArrayList<>(originals);
      ranges.sort(Comparator.comparingInt(Range::offset));
      for (int index = 0; index < ranges.size(); ) {
        int start = ranges.get(index).offset;
        int end = start;
        for (; index < ranges.size() && ranges.get(index).offset <= end; index++) {
          end = Math.max(end, ranges.get(index).offset + ranges.get(index).bytes.length);
        }
        encoder.writeInt(WRITE);
        encoder.writeInt(start);
        encoder.writeInt(end - start);
        encoder.output.writeRaw(bytes, start, end - start);
      }
    }
  }
}
