package dev.leasehold.store.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * Routes JRaft's outbound requests to the {@link RaftEndpoint} in its node options. JRaft finds
 * this class as a service.
 */
@SPI(priority = 100)
public final class PeerRpcFactory implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftEndpoint handles inbound requests");
  }

  /**
   * Reports every peer as connected: the transport reconnects by itself and fails requests
   * meanwhile.
   */
  private static final class Client implements RpcClient {
    private @Nullable RaftEndpoint localEndpoint;

    @Override
    public boolean init(RpcOptions options) {
      localEndpoint = ((RaftNodeOptions) options).getEndpoint();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint peer,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      requireNonNull(localEndpoint)
          .sendRequest(
              ReplicaId.parse(peer.getIp()).nodeName(),
              (Message) request,
              response -> callback.complete(response, null));
    }

    @Override
    public Object invokeSync(
        Endpoint peer, Object request, InvokeContext context, long timeoutMillis)
        throws RemotingException {
      throw new RemotingException("Synchronous requests are not supported");
    }

    @Override
    public boolean checkConnection(Endpoint peer) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint peer) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
  }
}
