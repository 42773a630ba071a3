package dev.leasehold.client;

import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;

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
