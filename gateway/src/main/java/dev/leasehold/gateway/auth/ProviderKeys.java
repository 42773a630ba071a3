package dev.leasehold.gateway.auth;

import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys of one identity provider, as last fetched. Thread-safe. */
final class ProviderKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProviderKeys.class);
  private static final int WAITER_TIMEOUT_MILLIS = 4_500;
  private static final int TOTAL_FETCH_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final int MAX_WAITER_COUNT = 10_000;
  private static final ResourceRetriever RETRIEVER =
      new DefaultResourceRetriever(
          TOTAL_FETCH_TIMEOUT_MILLIS, TOTAL_FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES);

  /** How long keys verify new tokens while they cannot be fetched again. */
  private static final Duration MAX_AGE = Duration.ofHours(1);

  /** Bounds the rate of fetches that tokens with unknown keys can cause. */
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofMillis(500);

  private final URL url;
  private final Semaphore waiterPermits = new Semaphore(MAX_WAITER_COUNT);
  private volatile KeySet current = new KeySet(List.of(), Set.of(), System.nanoTime());

  // Guarded by this.
  /** A fetch that has not started, so that its result is newer than every request for it. */
  private @Nullable CompletableFuture<List<Key>> nextFetch;

  private boolean isFetchLoopRunning;

  /** {@code thumbprint} identifies the key material (RFC 7638); a provider can reuse a key ID. */
  record Key(JWK jwk, String thumbprint) {}

  private record KeySet(List<Key> keys, Set<String> thumbprints, long fetchNanos) {}

  ProviderKeys(URL url) {
    this.url = url;
  }

  static List<Key> fetchKeys(URL url) throws IOException {
    String content = fetchContent(url);
    try {
      List<Key> keys = new ArrayList<>();
      for (Map<String, Object> member :
          requireNonNull(
              JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(content), "keys"))) {
        try {
          JWK jwk = JWK.parse(member);
          keys.add(new Key(jwk, jwk.computeThumbprint().toString()));
        } catch (ParseException | JOSEException | RuntimeException error) {
          // RFC 7517, section 5: an unsupported key does not invalidate the others.
          LOGGER.debug("Ignoring a key at {}: {}", url, error.toString());
        }
      }
      return keys;
    } catch (ParseException | RuntimeException error) {
      throw new IOException("the response is not a JSON Web Key Set", error);
    }
  }

  /** The retriever limits only each read. An interrupt closes a virtual thread's socket. */
  private static String fetchContent(URL url) throws IOException {
    FutureTask<String> fetch = new FutureTask<>(() -> RETRIEVER.retrieveResource(url).getContent());
    Thread.startVirtualThread(fetch);
    try {
      return fetch.get(TOTAL_FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException error) {
      throw error.getCause() instanceof IOException cause ? cause : new IOException(error);
    } catch (TimeoutException error) {
      throw new IOException("timed out after " + TOTAL_FETCH_TIMEOUT_MILLIS + " ms", error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while fetching " + url, error);
    } finally {
      fetch.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  List<Key> getCachedKeys() {
    KeySet keySet = current;
    return System.nanoTime() - keySet.fetchNanos() < MAX_AGE.toNanos() ? keySet.keys() : List.of();
  }

  /** Returns whether the last successful fetch had the key. An outage thus withdraws none. */
  boolean containsKey(String thumbprint) {
    return current.thumbprints().contains(thumbprint);
  }

  /** Blocks until a fetch that starts after this call has ended. */
  List<Key> awaitCurrentKeys() throws IOException {
    if (!waiterPermits.tryAcquire()) {
      throw new IOException(MAX_WAITER_COUNT + " tokens are already waiting for " + url);
    }
    try {
      return requestFetch().get(WAITER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException error) {
      throw new IOException("cannot fetch " + url, error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for " + url, error);
    } finally {
      waiterPermits.release();
    }
  }

  synchronized CompletableFuture<List<Key>> requestFetch() {
    if (!isFetchLoopRunning) {
      isFetchLoopRunning = true;
      Thread.startVirtualThread(this::runFetchLoop);
    }
    if (nextFetch == null) {
      nextFetch = new CompletableFuture<>();
    }
    return nextFetch;
  }

  private synchronized @Nullable CompletableFuture<List<Key>> takeNextFetch() {
    CompletableFuture<List<Key>> fetch = nextFetch;
    nextFetch = null;
    isFetchLoopRunning = fetch != null;
    return fetch;
  }

  /** Fetches never overlap, so an old response cannot restore a withdrawn key. */
  private void runFetchLoop() {
    CompletableFuture<List<Key>> fetch = takeNextFetch();
    if (fetch == null) {
      return;
    }
    try {
      List<Key> keys = fetchKeys(url);
      Set<String> thumbprints = new HashSet<>();
      keys.forEach(key -> thumbprints.add(key.thumbprint()));
      current = new KeySet(keys, thumbprints, System.nanoTime());
      fetch.complete(keys);
    } catch (IOException error) {
      LOGGER.warn("Cannot fetch the keys at {}: {}", url, error.toString());
      fetch.completeExceptionally(error);
    } finally {
      CompletableFuture.delayedExecutor(
              MIN_FETCH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(this::runFetchLoop);
    }
  }
}
