package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
  @Test
  void commandYieldsToEightLaterRequestsAndOvertakesNone() {
    List<Input> arrivals = new ArrayList<>();
    Chain chain = new Chain(0, null, 1, 0, 1, CreatorTypes.NONE, null);
    var request = new ObjectMessage.Request("add", new byte[0], null, false, 1, chain);
    for (int index = 0; index < 40; index++) {
      arrivals.add(
          new Input.FromObject(new TurnInput.MessageId(1, 1, index), "box/1", null, request, 0));
    }
    Input command =
        new Input.FromClient(
            1, new CallKey("service", "1"), null, false, new ObjectRequest.Inspect(), 0, 0);
    List<Input> expected = new ArrayList<>(arrivals);
    arrivals.add(20, command);
    expected.add(28, command);

    Mailbox mailbox = new Mailbox(new InputQueues());
    arrivals.forEach(mailbox::add);
    List<Input> polled = new ArrayList<>();
    mailbox.clear(polled::add);

    assertThat(polled).isEqualTo(expected);
  }
}
