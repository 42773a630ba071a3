package dev.leasehold.benchmark.feature;

/** The two ways in which a client reaches an object. */
enum Transport {
  HTTP,
  WS
}
