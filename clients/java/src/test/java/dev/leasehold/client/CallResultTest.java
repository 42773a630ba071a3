package dev.leasehold.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallResultTest {
  record Receipt(long gold) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2.5           | long
          2.5           | short
          2.5           | byte
          2.5           | java.math.BigInteger
          [2.5]         | int[]
          [2.5]         | long[]
          [2.5]         | short[]
          [2.5]         | byte[]
          {"gold": 2.5} | dev.leasehold.client.CallResultTest$Receipt
          3000000000    | int
          40000         | short
          """)
  void refusesNumberThatTheTypeCannotHold(String json, Class<?> type) throws IOException {
    CallResult result = new CallResult(Json.parseText(json), 1);
    assertThatThrownBy(() -> result.convertTo(type)).isInstanceOf(IllegalArgumentException.class);
  }
}
