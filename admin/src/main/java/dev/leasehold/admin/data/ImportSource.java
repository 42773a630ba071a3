package dev.leasehold.admin.data;

import java.io.IOException;
import java.io.InputStream;

/** JSON Lines that can be read twice, with the same bytes both times. Errors show {@code name}. */
public record ImportSource(String name, Opener opener) {
  public interface Opener {
    InputStream openStream() throws IOException;
  }
}
