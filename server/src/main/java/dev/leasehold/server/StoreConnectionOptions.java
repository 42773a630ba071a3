package dev.leasehold.server;

import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options with which a process connects to the store nodes. */
public class StoreConnectionOptions {
  @Option(
      names = "--stores",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "The store nodes.")
  public Map<String, String> stores = new LinkedHashMap<>();

  @Option(
      names = "--credentials-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory written by 'leasehold certificates'.")
  Path credentialsDirectory = Path.of("");

  @Option(names = "--allow-plaintext", description = "Permit connections without TLS off loopback.")
  boolean allowPlaintext;

  @Option(
      names = "--connect-via",
      split = ",",
      paramLabel = "HOST:PORT=HOST:PORT",
      description = "Reach a store node through another address, such as a tunnel.")
  Map<String, String> redirections = new LinkedHashMap<>();

  public NettyNetwork createNetwork() throws IOException {
    stores.values().forEach(NettyNetwork::parseAddress);
    return new NettyNetwork(
        NodeCredentials.load(credentialsDirectory), allowPlaintext, redirections);
  }
}
