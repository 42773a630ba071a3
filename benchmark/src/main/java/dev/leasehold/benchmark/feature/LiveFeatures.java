package dev.leasehold.benchmark.feature;

import static dev.leasehold.benchmark.feature.Demand.READ;
import static dev.leasehold.benchmark.feature.Demand.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.feature.client.FeatureClient;
import dev.leasehold.benchmark.feature.client.FeatureClient.Request;
import dev.leasehold.benchmark.feature.client.Transport;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** The features that push changes to clients: events, views, signals and spatial views. */
final class LiveFeatures {
  private static final Transport[] SOCKETS = {
    Transport.WS, Transport.JAVA, Transport.TYPESCRIPT, Transport.CSHARP
  };
  private static final Transport[] LIBRARIES = {
    Transport.JAVA, Transport.TYPESCRIPT, Transport.CSHARP
  };
  private static final List<Integer> CONNECTION_COUNTS = List.of(2, 200, 2000);
  private static final List<Integer> MEMBER_COUNTS = List.of(10, 500, 10_000);
  private static final List<Integer> ENTITY_COUNTS = List.of(10, 250, 5000);
  private static final int MEMBER_BYTES = 55;
  private static final int ENTITY_BYTES = 40;
  private static final int EVENT_BYTES = 80;

  /** The {@code frameIntervalMs} of arena.js. */
  private static final int FRAME_MICROS = 10_000;

  /** Reading one member and copying two of its fields. */
  private static final double COMPUTED_MEMBER_MICROS = 0.1;

  private static final String OWN_X_POINTER =
      "/" + escapePointer(FeatureClient.CALLER) + "/position/x";

  static final List<Feature> ALL =
      List.of(
          new Feature(
                  "events",
                  CONNECTION_COUNTS,
                  LiveFeatures::prepareEvents,
                  WRITE::addSocketMessages)
              .withTransports(Transport.HTTP, Transport.WS),
          new Feature(
                  "event-burst",
                  List.of(1, 100, 5000),
                  LiveFeatures::prepareEventBurst,
                  size -> WRITE.addBytes((long) size * EVENT_BYTES))
              .withTransports(SOCKETS),
          new Feature(
              "view-query",
              MEMBER_COUNTS,
              LiveFeatures::prepareViewQuery,
              size -> READ.addBytes((long) size * MEMBER_BYTES)),
          new Feature(
                  "watch-start",
                  MEMBER_COUNTS,
                  LiveFeatures::prepareWatchStart,
                  size -> READ.addBytes((long) size * MEMBER_BYTES))
              .withTransports(SOCKETS),
          new Feature(
                  "watch-update",
                  MEMBER_COUNTS,
                  fixture -> prepareWatchUpdate(fixture, "shared"),
                  _ -> WRITE)
              .withTransports(SOCKETS),
          new Feature(
                  "watch-computed",
                  MEMBER_COUNTS,
                  fixture -> prepareWatchUpdate(fixture, "computed"),
                  size -> WRITE.addMicros(size * COMPUTED_MEMBER_MICROS))
              .withTransports(SOCKETS),
          new Feature(
                  "watchers",
                  CONNECTION_COUNTS,
                  LiveFeatures::prepareWatchers,
                  WRITE::addSocketMessages)
              .withTransports(Transport.WS),
          new Feature(
                  "signal", List.of(100, 4000, 60_000), LiveFeatures::prepareSignal, READ::addBytes)
              .withTransports(SOCKETS),
          new Feature(
                  "spatial-start",
                  ENTITY_COUNTS,
                  LiveFeatures::prepareSpatialStart,
                  size -> READ.addBytes((long) size * ENTITY_BYTES))
              .withTransports(LIBRARIES),
          new Feature(
                  "spatial-move",
                  ENTITY_COUNTS,
                  LiveFeatures::prepareSpatialMove,
                  _ -> READ.addMicros(FRAME_MICROS))
              .withTransports(LIBRARIES));

  private LiveFeatures() {}

  private static String escapePointer(String key) {
    return key.replace("/", "~1");
  }

  private static IntConsumer prepareEvents(Fixture fixture) {
    return fixture.prepareEachTransport(
        _ -> {
          String id = fixture.id + fixture.getTransport();
          var subscribers = new SubscriberGroup(fixture.cluster, id, fixture.size);
          fixture.runAfterTransport(subscribers::close);
          subscribers.subscribeAll(fixture.getTransport());
          return _ -> {
            fixture.call(id, "emitEvents", Map.of("size", 1));
            subscribers.waitForDelivery();
          };
        });
  }

  private static IntConsumer prepareEventBurst(Fixture fixture) {
    return fixture.prepareEachTransport(
        firstIndex -> {
          var request =
              new Request(
                  fixture.id + fixture.getTransport(),
                  "emitEvents",
                  Map.of("size", fixture.size),
                  false);
          fixture.getClient().subscribe(request.object());
          return index ->
              fixture
                  .getClient()
                  .changeAndWait(request, "/count", (index - firstIndex + 1L) * fixture.size);
        });
  }

  private static String createGuild(Fixture fixture, int memberCount) {
    String id = fixture.formatId("guild");
    fixture.call(id, "fill", Map.of("memberCount", memberCount));
    return id;
  }

  private static IntConsumer prepareViewQuery(Fixture fixture) {
    String id = createGuild(fixture, fixture.size);
    return _ ->
        Fixture.requireEqual(
            fixture.size, fixture.call(id, "shared", Map.of()).path("members").size());
  }

  private static IntConsumer prepareWatchStart(Fixture fixture) {
    String id = createGuild(fixture, fixture.size);
    int last = fixture.size - 1;
    return _ -> {
      fixture.getClient().watch(id, "shared", "/members/player~1" + last + "/rank", last % 5);
      fixture.runUntimed(fixture.getClient()::stopObserving);
    };
  }

  /** Changes a random member, and waits for the patch. */
  private static IntConsumer prepareWatchUpdate(Fixture fixture, String view) {
    String id = createGuild(fixture, fixture.size);
    int[] scores = new int[fixture.size];
    return fixture.prepareEachTransport(
        _ -> {
          FeatureClient client = fixture.getClient();
          client.watch(id, view, formatScorePointer(view, 0), scores[0]);
          fixture.runAfterTransport(
              () ->
                  fixture.requireEqual(
                      fixture.call(id, view, Map.of()), client.getObservedValue()));
          return _ -> {
            int member = fixture.random.nextInt(fixture.size);
            fixture.pauseLikePlayer();
            client.changeAndWait(
                new Request(id, "addScore", Map.of("member", "player/" + member), false),
                formatScorePointer(view, member),
                ++scores[member]);
          };
        });
  }

  private static String formatScorePointer(String view, int member) {
    return (view.equals("shared") ? "/members/player~1" : "/") + member + "/score";
  }

  private static IntConsumer prepareWatchers(Fixture fixture) {
    String id = createGuild(fixture, 10);
    return fixture.prepareEachTransport(
        _ -> {
          var watchers = new WatcherGroup(fixture.cluster, id, "shared", fixture.size);
          fixture.runAfterTransport(
              () -> {
                try (watchers) {
                  JsonNode expected = fixture.call(id, "shared", Map.of());
                  watchers
                      .computeFinalValues()
                      .forEach(value -> fixture.requireEqual(expected, value));
                }
              });
          return index -> {
            fixture.pauseLikePlayer();
            fixture.call(id, "addScore", Map.of("member", "player/0"));
            watchers.waitForVersion(index + 2L);
          };
        });
  }

  /** Sends a signal, and waits until a view of the volatile state shows it. */
  private static IntConsumer prepareSignal(Fixture fixture) {
    String text = RandomPayloads.drawAscii(fixture.random, fixture.size).path("text").asText();
    String id = fixture.formatId("beacon");
    fixture.call(id, "open", Map.of());
    return fixture.prepareEachTransport(
        firstIndex -> {
          FeatureClient client = fixture.getClient();
          client.watch(id, "signaled", "/length", (long) firstIndex * text.length());
          return index -> {
            fixture.pauseLikePlayer();
            client.changeAndWait(
                new Request(id, "addText", Map.of("text", text), true),
                "/length",
                (index + 1L) * text.length());
          };
        });
  }

  private static String createArena(Fixture fixture) {
    String id = fixture.formatId("arena");
    fixture.call(id, "populate", Map.of("count", fixture.size, "observer", FeatureClient.CALLER));
    return id;
  }

  private static IntConsumer prepareSpatialStart(Fixture fixture) {
    String id = createArena(fixture);
    return _ -> {
      FeatureClient client = fixture.getClient();
      client.watch(id, "nearby", OWN_X_POINTER, 0);
      fixture.runUntimed(
          () -> {
            Fixture.requireEqual(fixture.size, client.getObservedValue().size());
            client.stopObserving();
          });
    };
  }

  /** Moves the own entity while all others move too, and waits until the view shows that. */
  private static IntConsumer prepareSpatialMove(Fixture fixture) {
    String id = createArena(fixture);
    return fixture.prepareEachTransport(
        firstIndex -> {
          FeatureClient client = fixture.getClient();
          client.watch(id, "nearby", OWN_X_POINTER, firstIndex % 10);
          fixture.runAfterTransport(
              () -> Fixture.requireEqual(fixture.size, client.getObservedValue().size()));
          return index -> {
            int x = (index + 1) % 10;
            client.changeAndWait(new Request(id, "move", Map.of("x", x), true), OWN_X_POINTER, x);
          };
        });
  }
}
