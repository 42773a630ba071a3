package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.protocol.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.List;

/** The bodies of frames between store nodes; the input's first byte is the body type. */
public final class PeerFrameTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        encodeBody(
            AppendEntriesRequest.newBuilder()
                .setGroupId("g")
                .setServerId("a:1")
                .setPeerId("b:1")
                .setTerm(1)
                .setPrevLogTerm(1)
                .setPrevLogIndex(1)
                .setCommittedIndex(1)
                .setData(ByteString.copyFromUtf8("data"))
                .build()));
  }

  @Override
  public boolean decodeInput(byte[] input) {
    Message body;
    try {
      body = PeerFrames.decodeBody(input.length == 0 ? -1 : input[0], input, 1);
    } catch (DecodingException _) {
      return false;
    }
    assertThat(PeerFrames.decodeBody(input[0], encodeBody(body), 1)).isEqualTo(body);
    return true;
  }

  private static byte[] encodeBody(Message body) {
    return ByteBuffer.allocate(1 + body.getSerializedSize())
        .put((byte) PeerFrames.getBodyType(body))
        .put(body.toByteArray())
        .array();
  }
}
