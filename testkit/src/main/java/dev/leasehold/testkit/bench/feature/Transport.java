package dev.leasehold.testkit.bench.feature;

/** The two ways in which a client reaches an object. */
enum Transport {
  HTTP,
  WS
}
