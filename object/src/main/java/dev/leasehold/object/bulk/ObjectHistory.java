package dev.leasehold.object.bulk;

import dev.leasehold.protocol.asset.MoveRecord;
import java.util.List;

/**
 * What an export keeps of an object's past, outside its line.
 *
 * @param version the version that clients and scripts see
 * @param moves oldest first
 */
public record ObjectHistory(long version, List<MoveRecord> moves) {
  public static final ObjectHistory NONE = new ObjectHistory(1, List.of());
}
