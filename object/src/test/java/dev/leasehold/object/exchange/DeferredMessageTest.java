package dev.leasehold.object.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.exchange.TestWorld.TestObject;
import dev.leasehold.protocol.codec.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message that follows {@code ctx.create} leaves once, in order, and after that creation. */
final class DeferredMessageTest {
  private static final String ITEM = "sword/1";

  private final TestWorld world = new TestWorld(1);
  private final TestObject creator = world.addRoot("smith/1", 0);
  private final TestObject firstHolder = world.addRoot("player/1", 0);
  private final TestObject secondHolder = world.addRoot("player/2", 0);

  @Test
  void sendsAtOnceAfterLoadingSnapshotOfSettlingCreation() {
    runCreationUntilSettling();
    creator.agent.beginSnapshot();
    ByteWriter snapshot = new ByteWriter();
    creator.agent.writeChanges(snapshot);
    creator.log.add(snapshot.toByteArray());
    creator.agent = creator.loadAgent();

    creator.sendMessage(ITEM, 1);

    assertThat(creator.sentMessages).containsExactly("create in player/1", "message 1");
  }

  @Test
  void sendsMessageThatAnEarlierVersionDeferredWhileSettling() {
    runCreationUntilSettling();
    creator.agent.getState().recordChange(new ExchangeChange.DeferMessage(1, new byte[] {1}));
    creator.writeRecord();

    world.runUntilIdle();

    assertThat(creator.sentMessages).containsExactly("create in player/1", "message 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForEveryEarlierCreation(boolean isFirstAccepted) {
    firstHolder.hooks.put(Hook.CAN_RECEIVE, _ -> isFirstAccepted);
    startBothCreations();

    deliverVote(firstHolder);
    creator.sendMessage(ITEM, 3);
    assertThat(creator.sentMessages).endsWith("message 1");
    world.runUntilIdle();

    assertThat(creator.sentMessages)
        .doesNotHaveDuplicates()
        .endsWith("message 1", "create in player/2", "message 2", "message 3");
  }

  @Test
  void keepsOrderIfLaterCreationIsSentFirst() {
    startBothCreations();

    deliverVote(secondHolder);
    creator.sendMessage(ITEM, 3);
    world.runUntilIdle();

    assertThat(creator.sentMessages)
        .containsExactly(
            "create in player/2", "create in player/1", "message 1", "message 2", "message 3");
  }

  private void startBothCreations() {
    world.startCreate(creator.id, ITEM, firstHolder.id);
    creator.sendMessage(ITEM, 1);
    world.startCreate(creator.id, ITEM, secondHolder.id);
    creator.sendMessage(ITEM, 2);
  }

  private void runCreationUntilSettling() {
    world.startCreate(creator.id, ITEM, firstHolder.id);
    deliverVote(firstHolder);
    deliverVote(world.getObject(ITEM));
    assertThat(creator.agent.getState().getExchange(1).phase).isEqualTo(Exchange.Phase.SETTLING);
  }

  private void deliverVote(TestObject participant) {
    world.deliverStep(creator.id, participant.id);
    world.deliverStep(participant.id, creator.id);
  }
}
