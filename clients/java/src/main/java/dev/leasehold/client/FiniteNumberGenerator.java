package dev.leasehold.client;

import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/** Rejects NaN and infinities, which Jackson would write as strings. */
final class FiniteNumberGenerator extends JsonGeneratorDelegate {
  FiniteNumberGenerator(JsonGenerator generator) {
    super(generator, /* delegateCopyMethods= */ false);
  }

  @Override
  public void writeNumber(double value) throws IOException {
    requireFinite(value);
    super.writeNumber(value);
  }

  @Override
  public void writeNumber(float value) throws IOException {
    requireFinite(value);
    super.writeNumber(value);
  }

  /** Writes an integral value as an integer literal, which the server checks for rounding. */
  @Override
  public void writeNumber(BigDecimal value) throws IOException {
    if (value != null
        && Double.isFinite(value.doubleValue())
        && value.stripTrailingZeros().scale() <= 0) {
      super.writeNumber(value.toBigInteger());
    } else {
      super.writeNumber(value);
    }
  }

  @Override
  public void writeArray(double[] values, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; index++) {
      requireFinite(values[index]);
    }
    super.writeArray(values, offset, length);
  }

  private void requireFinite(double value) throws JsonGenerationException {
    if (!Double.isFinite(value)) {
      throw new JsonGenerationException(value + " is not a finite number", this);
    }
  }
}
