package dev.leasehold.store.peer;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.BoolValue;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.leasehold.protocol.codec.DecodingException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the bodies of peer requests and responses. JRaft's administrative requests are not among
 * them.
 */
final class PeerFrames {
  /**
   * Indexed by body type. {@link Empty} is a recovery query and {@link BytesValue} its report.
   * {@link PingRequest} probes a leader, which answers with a {@link BoolValue}.
   */
  private static final List<Message> PROTOTYPES =
      List.of(
          AppendEntriesRequest.getDefaultInstance(),
          AppendEntriesResponse.getDefaultInstance(),
          RequestVoteRequest.getDefaultInstance(),
          RequestVoteResponse.getDefaultInstance(),
          TimeoutNowRequest.getDefaultInstance(),
          TimeoutNowResponse.getDefaultInstance(),
          InstallSnapshotRequest.getDefaultInstance(),
          InstallSnapshotResponse.getDefaultInstance(),
          GetFileRequest.getDefaultInstance(),
          GetFileResponse.getDefaultInstance(),
          ErrorResponse.getDefaultInstance(),
          Empty.getDefaultInstance(),
          BytesValue.getDefaultInstance(),
          PingRequest.getDefaultInstance(),
          BoolValue.getDefaultInstance());

  private PeerFrames() {}

  static int getBodyType(Message body) {
    for (int type = 0; type < PROTOTYPES.size(); type++) {
      if (PROTOTYPES.get(type).getClass() == body.getClass()) {
        return type;
      }
    }
    throw new IllegalArgumentException("Unsupported body " + body.getClass());
  }

  static byte[] encodeFrame(PeerMessage header, Message body) {
    byte[] headerBytes = PeerMessage.CODEC.encode(header);
    byte[] frame = Arrays.copyOf(headerBytes, headerBytes.length + body.getSerializedSize());
    try {
      body.writeTo(
          CodedOutputStream.newInstance(frame, headerBytes.length, body.getSerializedSize()));
    } catch (IOException error) {
      throw new IllegalStateException("The body exceeds its serialized size", error);
    }
    return frame;
  }

  /** Decodes the body at {@code offset}. Its byte strings share the memory of {@code frame}. */
  static Message decodeBody(int bodyType, byte[] frame, int offset) {
    if (bodyType < 0 || bodyType >= PROTOTYPES.size()) {
      throw new DecodingException("Unknown body type " + bodyType);
    }
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(frame, offset, frame.length - offset).newCodedInput();
    input.enableAliasing(true);
    try {
      return PROTOTYPES.get(bodyType).getParserForType().parseFrom(input);
    } catch (IOException error) {
      throw new DecodingException("Invalid body of type " + bodyType, error);
    }
  }
}
