package dev.leasehold.benchmark.feature.client;

import java.io.IOException;
import java.net.URI;

/** The interfaces through which a client reaches an object. */
public enum Transport {
  HTTP,
  /** The WebSocket protocol, without a library. */
  WS,
  JAVA,
  TYPESCRIPT,
  CSHARP;

  public FeatureClient connect(URI url, String token) throws IOException, InterruptedException {
    return switch (this) {
      case HTTP -> new HttpFeatureClient(url, token);
      case WS -> new SocketFeatureClient(url, token);
      case JAVA -> new JavaFeatureClient(url, token);
      case TYPESCRIPT -> ProcessFeatureClient.startTypeScript(url, token);
      case CSHARP -> ProcessFeatureClient.startCsharp(url, token);
    };
  }
}
