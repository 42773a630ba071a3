package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.Release;
import java.util.concurrent.CompletableFuture;

/** Where executors get the scripts of a release. */
@FunctionalInterface
public interface ReleaseSource {
  /** The result may complete on any thread. The executor asks again after a failure. */
  CompletableFuture<Release> fetchRelease(int number);
}
