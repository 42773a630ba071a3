package dev.leasehold.testkit.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.transport.machine.TextFiles;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and appends histories in JSON Lines. */
public final class HistoryFile implements AutoCloseable {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final OutputStream output;

  /** Opens {@code file} for appending, and creates it if it is missing. */
  public HistoryFile(Path file) throws IOException {
    // Unlike a channel, this stream is not closed when a writing thread is interrupted.
    output = new FileOutputStream(file.toFile(), true);
  }

  /**
   * Appends {@code event} with one unbuffered write, so that it survives a kill of this process.
   */
  public void append(HistoryEvent event) {
    try {
      output.write((MAPPER.writeValueAsString(event) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the content of {@code file} with {@code events}. */
  public static void writeEvents(Path file, List<HistoryEvent> events) throws IOException {
    Files.write(file, new byte[0]);
    try (HistoryFile history = new HistoryFile(file)) {
      events.forEach(history::append);
    }
  }

  /** Reads all events. The error for a malformed line names its number. */
  public static List<HistoryEvent> readEvents(Path file) throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(TextFiles.openFile(file), StandardCharsets.UTF_8.newDecoder()))) {
      int lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        String text = line.startsWith("\uFEFF") ? line.substring(1) : line;
        if (text.isBlank()) {
          continue;
        }
        try {
          HistoryEvent event = MAPPER.readValue(text, HistoryEvent.class);
          if (event == null) {
            throw new IOException("%s:%d: expected a JSON object".formatted(file, lineNumber));
          }
          events.add(event);
        } catch (JsonProcessingException e) {
          throw new IOException("%s:%d: %s".formatted(file, lineNumber, e.getOriginalMessage()), e);
        }
      }
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not valid UTF-8", e);
    }
    return events;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
