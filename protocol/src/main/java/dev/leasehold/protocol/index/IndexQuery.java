package dev.leasehold.protocol.index;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.release.IndexManifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page of the entries (see {@link IndexKey}) with {@code from <= entry < to}.
 *
 * @param name {@code type.index}, for error messages
 * @param scan if not null, the query lists a type's IDs instead of an index, with empty keys
 */
public record IndexQuery(
    String name,
    long indexId,
    byte[] from,
    byte[] to,
    boolean isReverse,
    int limit,
    @Nullable TypeScan scan) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  /** The {@code reason} of the error for an index that is not complete yet. */
  public static final String BUILDING_REASON = "index_building";

  public static final Codec<IndexQuery> CODEC = Codec.of(IndexQuery.class);

  private static final JsonFactory JSON = new JsonFactory();
  private static final int MAX_ENTRY_BYTES = IndexKey.MAX_BYTES + 1 + 3 * ObjectIds.MAX_LENGTH;
  private static final String INVALID_CURSOR = "cursor is not the cursor of an earlier page";
  private static final byte[] END = {(byte) IndexKey.ESCAPE};

  /**
   * Lists at least the objects that existed before its first page, and perhaps destroyed ones.
   *
   * @param scanId equal for all pages of one scan, and for no other
   */
  public record TypeScan(String type, String scanId) {}

  /** The options of {@code ctx.find}. Each bound has the parts of {@link IndexKey#writePart}. */
  public record Options(
      @Nullable List<?> prefix,
      @Nullable List<?> from,
      @Nullable List<?> to,
      boolean isReverse,
      int limit,
      @Nullable String cursor) {}

  /** Throws an {@code IllegalArgumentException} if one of {@code options} is invalid. */
  public static IndexQuery create(String type, IndexManifest index, Options options) {
    return create(type + "." + index.name(), index.id(), options, null);
  }

  /** Throws an {@code IllegalArgumentException} if one of {@code options} is invalid. */
  public static IndexQuery createScan(TypeScan scan, Options options) {
    return create(scan.type(), 0, options, scan);
  }

  private static IndexQuery create(
      String name, long indexId, Options options, @Nullable TypeScan scan) {
    if (options.limit() < 1 || options.limit() > MAX_LIMIT) {
      throw new IllegalArgumentException(
          "limit must be an integer from 1 to %d, but is %d".formatted(MAX_LIMIT, options.limit()));
    }
    byte[] from = encodeBound("prefix", options.prefix());
    byte[] to = appendByte(from, IndexKey.ESCAPE);
    from = getMaximum(from, encodeBound("from", options.from()));
    to = getMinimum(to, options.to() == null ? END : encodeBound("to", options.to()));
    if (options.cursor() != null) {
      byte[] lastEntry = decodeCursor(options.cursor());
      from = options.isReverse() ? from : getMaximum(from, appendByte(lastEntry, 0));
      to = options.isReverse() ? getMinimum(to, lastEntry) : to;
    }
    return new IndexQuery(
        name, indexId, from, getMaximum(from, to), options.isReverse(), options.limit(), scan);
  }

  /** Returns the order of the page. */
  public Comparator<byte[]> getOrder() {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return isReverse ? ascending.reversed() : ascending;
  }

  /** Returns how many entries a page needs: one more than it shows tells that another follows. */
  public int getEntryCount() {
    return limit + 1;
  }

  /** Returns the first {@link #getEntryCount} of {@code entries}, in the order of the page. */
  public List<byte[]> selectEntries(Stream<byte[]> entries) {
    return entries.sorted(getOrder()).limit(getEntryCount()).toList();
  }

  /**
   * Returns the JSON {@code {objects: [{id, key}], cursor}} for a result of {@link #selectEntries}.
   */
  public byte[] formatPage(List<byte[]> entries) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeArrayFieldStart("objects");
      for (byte[] entry : entries.subList(0, Math.min(limit, entries.size()))) {
        json.writeStartObject();
        json.writeStringField("id", IndexKey.decodeObjectId(entry));
        json.writeArrayFieldStart("key");
        for (Object part : IndexKey.decodeParts(entry)) {
          json.writeObject(
              part instanceof Double number
                      && number == (double) number.longValue()
                      && Math.abs(number) < 0x1p53
                  ? (Object) number.longValue()
                  : part);
        }
        json.writeEndArray();
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeStringField(
          "cursor",
          entries.size() > limit
              ? Base64.getUrlEncoder().withoutPadding().encodeToString(entries.get(limit - 1))
              : null);
      json.writeEndObject();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return bytes.toByteArray();
  }

  private static byte[] encodeBound(String option, @Nullable List<?> parts) {
    try {
      return IndexKey.encodeKey(parts == null ? List.of() : parts);
    } catch (IllegalArgumentException error) {
      throw new IllegalArgumentException(option + " is invalid. " + error.getMessage(), error);
    }
  }

  private static byte[] decodeCursor(String cursor) {
    try {
      byte[] entry = Base64.getUrlDecoder().decode(cursor);
      IndexKey.decodeParts(entry);
      if (entry.length <= MAX_ENTRY_BYTES && ObjectIds.isValid(IndexKey.decodeObjectId(entry))) {
        return entry;
      }
    } catch (IllegalArgumentException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | DecodingException error) {
      throw new IllegalArgumentException(INVALID_CURSOR, error);
    }
    throw new IllegalArgumentException(INVALID_CURSOR);
  }

  private static byte[] appendByte(byte[] bytes, int value) {
    byte[] extended = Arrays.copyOf(bytes, bytes.length + 1);
    extended[bytes.length] = (byte) value;
    return extended;
  }

  private static byte[] getMaximum(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) >= 0 ? first : second;
  }

  private static byte[] getMinimum(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) <= 0 ? first : second;
  }
}
