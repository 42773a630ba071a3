package dev.leasehold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.http.HttpExchange;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import io.netty.buffer.Unpooled;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one subscription as server-sent events. */
final class EventStream implements Subscriber, HttpExchange.StreamListener {
  /** Comments at this interval keep proxies from closing the stream, and reveal a dead peer. */
  private static final int KEEP_ALIVE_SECONDS = 16;

  private final HttpExchange exchange;
  private final BooleanSupplier isTokenValid;
  private @Nullable Subscription subscription;
  private boolean isStarted;
  private boolean isPositionOutdated;
  private int silentSeconds;

  EventStream(HttpExchange exchange, BooleanSupplier isTokenValid) {
    this.exchange = exchange;
    this.isTokenValid = isTokenValid;
  }

  void attachSubscription(Subscription newSubscription) {
    subscription = newSubscription;
    exchange.setStreamListener(this);
  }

  @Override
  public void onStarted(long afterNumber) {
    isStarted = true;
    exchange.beginStream("text/event-stream");
    writePosition(afterNumber);
  }

  @Override
  public void onHiddenEvent() {
    isPositionOutdated = true;
  }

  /**
   * A block without data dispatches no event, but sets the position from which a client resumes.
   */
  private void writePosition(long afterNumber) {
    isPositionOutdated = false;
    writeText("id: " + afterNumber + "\n\n");
  }

  @Override
  public boolean shouldSkipEvents() {
    return exchange.getConnection().isCongested() || !isTokenValid.getAsBoolean();
  }

  @Override
  public void onEvent(long number, ObjectEvent event) {
    writeEvent(number, escapeName(event.name()), new String(event.data(), UTF_8));
  }

  @Override
  public void onGap(long fromNumber, long toNumber) {
    writeEvent(toNumber, "gap", "{\"from\":" + fromNumber + ",\"to\":" + toNumber + "}");
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    if (isStarted) {
      // The client's reconnect gets the error, if it persists.
      exchange.endStream();
    } else {
      exchange.sendProblem(failure);
    }
  }

  @Override
  public void onTimer() {
    silentSeconds += ClientConnection.TIMER_SECONDS;
    if (!isTokenValid.getAsBoolean()) {
      onClosed();
      onFailure(new ObjectReply.Failure(ErrorCode.UNAUTHENTICATED, "the token is no longer valid"));
    } else if (isPositionOutdated) {
      writePosition(requireNonNull(subscription).getReportedNumber());
    } else if (isStarted && silentSeconds >= KEEP_ALIVE_SECONDS) {
      writeText(":\n\n");
    }
  }

  @Override
  public void onWritable() {
    requireNonNull(subscription).resume();
  }

  @Override
  public void onClosed() {
    requireNonNull(subscription).cancel();
  }

  private void writeEvent(long number, String name, String dataJson) {
    writeText("id: " + number + "\nevent: " + name + "\ndata: " + joinLines(dataJson) + "\n\n");
  }

  /** A line break would end the field, and let the rest of the text forge another event. */
  private static String joinLines(String text) {
    return text.replace('\n', ' ').replace('\r', ' ');
  }

  /** Percent-encodes line breaks, and the name that a client would take for a real gap. */
  private static String escapeName(String name) {
    return name.equals("gap")
        ? "%67ap"
        : name.replace("%", "%25").replace("\n", "%0A").replace("\r", "%0D");
  }

  private void writeText(String text) {
    silentSeconds = 0;
    exchange.writeChunk(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
  }
}
