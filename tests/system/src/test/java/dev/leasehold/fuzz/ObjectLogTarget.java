package dev.leasehold.fuzz;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import java.util.List;

/** An object's saved bytes: schedule, custody, exchanges, state snapshots and deltas. */
final class ObjectLogTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    ObjectLog log = ObjectLog.createEmpty("orc/1");
    log.getScript().setStateJson(StateJsonTarget.SAMPLE, 1);
    byte[] delta = log.encodeChanges();
    ByteWriter snapshot = new ByteWriter();
    log.requestSnapshot();
    log.writeRecordData(snapshot, new ByteWriter(), true);
    return List.of(delta, snapshot.toByteArray());
  }

  @Override
  public boolean decodeInput(byte[] input) {
    try {
      return ObjectLog.load("orc/1", List.of(input)).getScript().getStateJson().length > 0;
    } catch (DecodingException _) {
      return false;
    }
  }
}
