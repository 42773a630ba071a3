package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.feature.client.Transport;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * One feature of the feature benchmark.
 *
 * @param sizes small, usual and largest, in the unit that the name implies
 * @param setup prepares a fixture and returns the checked operation. That gets 0, 1, 2 and so on,
 *     through one transport after the other
 * @param demand by size
 * @param maxOperationCount for each transport
 */
record Feature(
    String name,
    List<Integer> sizes,
    Function<Fixture, IntConsumer> setup,
    IntFunction<Demand> demand,
    Set<Transport> transports,
    int maxOperationCount) {
  Feature(
      String name,
      List<Integer> sizes,
      Function<Fixture, IntConsumer> setup,
      IntFunction<Demand> demand) {
    this(name, sizes, setup, demand, Set.of(Transport.values()), Integer.MAX_VALUE);
  }

  static List<Feature> listAll() {
    return Stream.of(StateFeatures.ALL, MessageFeatures.ALL, LiveFeatures.ALL, SearchFeatures.ALL)
        .flatMap(List::stream)
        .toList();
  }

  Feature withTransports(Transport... supported) {
    return new Feature(name, sizes, setup, demand, Set.of(supported), maxOperationCount);
  }

  Feature withMaxOperationCount(int count) {
    return new Feature(name, sizes, setup, demand, transports, count);
  }
}
