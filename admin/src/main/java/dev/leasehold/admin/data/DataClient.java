package dev.leasehold.admin.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.FormatVersions;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads idempotent requests over all workers, and repeats one whose worker fails. Thread-safe.
 */
public final class DataClient {
  /**
   * The last segment is the version of the binary bodies, so a mismatch is answered with {@code
   * not_found}.
   */
  public static final String PATH_PREFIX =
      "/v1/admin/data/%s/".formatted(FormatVersions.LATEST_VERSION);

  private static final int ID_BATCH_SIZE = 2_000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(90);
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(3, Duration.ofMillis(500));

  private interface Request<R> {
    R sendTo(AdminClient client) throws IOException, InterruptedException;
  }

  private final List<AdminClient> clients;
  private final AtomicInteger clientIndex = new AtomicInteger();

  private final Duration requestTimeout;
  private final boolean spreadsRequests;

  DataClient(AdminClient client) {
    this(client, REQUEST_TIMEOUT);
  }

  DataClient(AdminClient client, Duration requestTimeout) {
    this(client, requestTimeout, /* spreadsRequests= */ true);
  }

  /** Unless it {@code spreadsRequests}, the client changes the worker only after a failure. */
  DataClient(AdminClient client, Duration requestTimeout, boolean spreadsRequests) {
    this.spreadsRequests = spreadsRequests;
    this.requestTimeout = requestTimeout;
    clients =
        IntStream.range(0, client.getUrls().size()).mapToObj(client::withPreferredWorker).toList();
  }

  /** Returns how many concurrent requests keep the workers busy. */
  int getConcurrency() {
    return Math.clamp(2L * clients.size(), 4, 48);
  }

  <Q, R> R sendRequest(DataRoute<Q, R> route, Q request) throws IOException, InterruptedException {
    byte[] body = route.requestCodec().encode(request);
    return sendWithRetries(
        client -> {
          try (InputStream response =
              client.openStream(
                  "POST",
                  PATH_PREFIX + route.name(),
                  BodyPublishers.ofByteArray(body),
                  requestTimeout)) {
            return route.responseCodec().decode(response.readAllBytes());
          }
        });
  }

  /**
   * Sends {@code objectIds} in parallel batches, and passes each response to {@code
   * responseHandler} on its own thread.
   */
  <Q, R> void sendInBatches(
      DataRoute<Q, R> route,
      List<String> objectIds,
      Function<List<String>, Q> createRequest,
      Consumer<R> responseHandler)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup(getConcurrency())) {
      for (int start = 0; start < objectIds.size(); start += ID_BATCH_SIZE) {
        List<String> batch =
            objectIds.subList(start, Math.min(objectIds.size(), start + ID_BATCH_SIZE));
        tasks.submitTask(
            () -> responseHandler.accept(sendRequest(route, createRequest.apply(batch))));
      }
      tasks.awaitTasks();
    }
  }

  /** Returns the object's inspection, or null if it does not exist. */
  @Nullable JsonNode inspectObject(String objectId) throws IOException, InterruptedException {
    try {
      return sendWithRetries(client -> client.inspect(objectId));
    } catch (AdminException error) {
      if (error.getStatus() == ErrorCode.NOT_FOUND.getHttpStatus()) {
        return null;
      }
      throw error;
    }
  }

  private <R> R sendWithRetries(Request<R> request) throws IOException, InterruptedException {
    return RETRY_POLICY.sendWithRetries(
        () -> {
          int index = spreadsRequests ? clientIndex.getAndIncrement() : clientIndex.get();
          try {
            return request.sendTo(clients.get(Math.floorMod(index, clients.size())));
          } catch (IOException error) {
            if (!spreadsRequests) {
              clientIndex.compareAndSet(index, index + 1);
            }
            throw error;
          }
        });
  }
}
