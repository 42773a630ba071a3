package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.auth.Role;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures the gateway thread's CPU time and allocation per call, in front of a {@link FakeStore},
 * whose own cost is included. Arguments: {@code http|websocket CONNECTIONS PIPELINE_DEPTH SECONDS}.
 */
final class GatewayBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String ARGUMENTS =
      "{\"target\":\"orc/20481\",\"damage\":12,\"x\":3,\"y\":14}";

  private GatewayBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    boolean isHttp = arguments[0].equals("http");
    int pipelineDepth = Integer.parseInt(arguments[2]);
    try (TestGateway gateway = new TestGateway()) {
      String token = gateway.issueToken(Role.SERVICE);
      List<RawClient> clients = new ArrayList<>();
      while (clients.size() < Integer.parseInt(arguments[1])) {
        clients.add(isHttp ? gateway.connect() : gateway.connect().upgrade(token));
      }
      byte[] requests = encodeRequests(isHttp, token, pipelineDepth);
      long threadId =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("gateway"))
              .findAny()
              .orElseThrow()
              .threadId();
      for (int second = 0; second < Integer.parseInt(arguments[3]); second++) {
        long startNanos = System.nanoTime();
        long startCpuNanos = THREADS.getThreadCpuTime(threadId);
        long startUserNanos = THREADS.getThreadUserTime(threadId);
        long startBytes = THREADS.getThreadAllocatedBytes(threadId);
        long callCount = 0;
        while (System.nanoTime() - startNanos < 1_000_000_000L) {
          runRound(clients, requests, isHttp, pipelineDepth);
          callCount += (long) clients.size() * pipelineDepth;
        }
        System.out.printf(
            "%d calls: %.2f us CPU, %.2f us in user mode, %d bytes each%n",
            callCount,
            (THREADS.getThreadCpuTime(threadId) - startCpuNanos) / 1e3 / callCount,
            (THREADS.getThreadUserTime(threadId) - startUserNanos) / 1e3 / callCount,
            (THREADS.getThreadAllocatedBytes(threadId) - startBytes) / callCount);
      }
    }
  }

  private static byte[] encodeRequests(boolean isHttp, String token, int count) {
    String callId = CallIds.createUuidV7(System.currentTimeMillis(), new SplittableRandom(1));
    byte[] message =
        "{\"id\":1000,\"op\":\"call\",\"object\":\"orc/10241\",\"method\":\"echo\",\"callId\":\"%s\",\"args\":%s}"
            .formatted(callId, ARGUMENTS)
            .getBytes(UTF_8);
    byte[] request =
        isHttp
            ? RawClient.formatRequest(
                    "POST /v1/objects/orc/10241/calls/echo",
                    token,
                    ARGUMENTS,
                    "Host: localhost",
                    "Idempotency-Key: " + callId)
                .getBytes(UTF_8)
            : RawClient.encodeFrame(0x81, message.length, message);
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(Collections.nCopies(count, request).toArray(byte[][]::new)));
  }

  private static void runRound(
      List<RawClient> clients, byte[] requests, boolean isHttp, int pipelineDepth)
      throws IOException {
    for (RawClient client : clients) {
      client.writeBytes(requests);
    }
    for (RawClient client : clients) {
      for (int index = 0; index < pipelineDepth; index++) {
        JsonNode response = isHttp ? client.readResponse().parseBody() : client.readMessage();
        if (response.path("result").path("damage").asInt() != 12) {
          throw new IllegalStateException("unexpected response " + response);
        }
      }
    }
  }
}
