package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.protocol.shard.CallKey;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredRowsTest {
  /** A range move would leave the rows of an unknown prefix behind. */
  @Test
  void knowsEveryKeyPrefix() throws IllegalAccessException {
    for (Field field : StorageKeys.class.getDeclaredFields()) {
      if (field.getType() == byte.class) {
        byte[] key = {field.getByte(null)};
        Throwable error = catchThrowable(() -> StoredRows.visitObjectIds(key, key, _ -> {}));
        assertThat(String.valueOf(error))
            .as(field.getName())
            .doesNotContain("Unknown storage key prefix");
      }
    }
  }

  @Test
  void namesTheObjectOfEachKindOfKey() {
    String id = "orc/{é}1";
    for (byte[] key :
        List.of(
            StorageKeys.encodeObjectKey(StorageKeys.HEADER, id),
            StorageKeys.encodeObjectKey(StorageKeys.RESIDENT, id),
            StorageKeys.encodeNumberedKey(StorageKeys.SEGMENT, id, 3),
            StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, id, 3),
            MessageRow.encodeQueueKey(id, true, 3),
            StorageKeys.encodeTimedKey(StorageKeys.TIMER, 3, id.getBytes(UTF_8)),
            new StoredCallKey(id, new CallKey("service", "call")).bytes)) {
      List<String> objectIds = new ArrayList<>();
      StoredRows.visitObjectIds(key, StorageKeys.EMPTY, objectIds::add);
      assertThat(objectIds).containsExactly(id);
    }
  }
}
