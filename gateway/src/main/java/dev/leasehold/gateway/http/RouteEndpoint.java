package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Routes} table, each request on a virtual thread. */
public final class RouteEndpoint implements Endpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteEndpoint.class);
  private static final int CHUNK_BYTES = 64 << 10;

  private final Routes routes;
  private final Consumer<HttpExchange> adminCheck;

  /** {@code adminCheck} throws an {@link ApiException} unless the request has an admin token. */
  public RouteEndpoint(Routes routes, Consumer<HttpExchange> adminCheck) {
    this.routes = routes;
    this.adminCheck = adminCheck;
  }

  @Override
  public BodyHandler acceptRequest(HttpExchange exchange) {
    HttpRequest head = exchange.getRequest();
    // The codec drops the body of a response to HEAD.
    String method = head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
    QueryStringDecoder target = new QueryStringDecoder(head.uri());
    Routes.Match match = routes.findMatch(method, exchange.getPathSegments());
    if (match == null) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "no route for " + method + " " + target.rawPath());
    }
    Routes.Route route = match.route();
    if (route.adminOnly()) {
      adminCheck.accept(exchange);
    }
    Map<String, List<String>> query = decodeQuery(target);
    return new BodyHandler(
        route.adminOnly() ? Routes.MAX_ADMIN_BODY_BYTES : 0,
        body ->
            Thread.startVirtualThread(
                () ->
                    serveRequest(
                        route, new RouteRequest(match.pathParameters(), query, body), exchange)));
  }

  private static Map<String, List<String>> decodeQuery(QueryStringDecoder target) {
    try {
      return target.parameters();
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "malformed query string", e);
    }
  }

  private static void serveRequest(
      Routes.Route route, RouteRequest request, HttpExchange exchange) {
    Executor loop = exchange.getConnection().getChannel().eventLoop();
    ChunkedOutput output = null;
    try {
      switch (route.handler().handle(request)) {
        case RouteResponse.Complete(int status, String contentType, byte[] body) ->
            loop.execute(
                () -> exchange.sendResponse(status, contentType, Unpooled.wrappedBuffer(body)));
        case RouteResponse.Streamed(String contentType, RouteResponse.BodyWriter writer) -> {
          output = new ChunkedOutput(exchange, loop, contentType);
          OutputStream buffered = new BufferedOutputStream(output, CHUNK_BYTES);
          writer.writeTo(buffered);
          buffered.flush();
          output.beginResponse();
          loop.execute(exchange::endStream);
        }
      }
    } catch (Throwable error) {
      if (exchange.getConnection().getChannel().isActive()) {
        ApiException problem = convertError(route, error);
        boolean isTruncated = output != null && output.hasBegun;
        loop.execute(
            isTruncated
                ? exchange.getConnection()::close
                : () -> exchange.sendProblem(problem.getFailure()));
      }
    }
  }

  private static ApiException convertError(Routes.Route route, Throwable error) {
    if ((error instanceof CompletionException || error instanceof ExecutionException)
        && error.getCause() != null) {
      return convertError(route, error.getCause());
    }
    if (error instanceof ApiException problem) {
      return problem;
    }
    if (!(error instanceof TimeoutException)) {
      LOGGER.error("{} /{} failed", route.method(), String.join("/", route.template()), error);
    }
    return new ApiException(
        route.method().equals("GET") ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
        route.adminOnly() && error.getMessage() != null
            ? error.getMessage()
            : "the request failed; see the node's log");
  }

  /** Keeps one chunk in flight, so a slow client blocks only the handler's thread. */
  private static final class ChunkedOutput extends OutputStream {
    private final HttpExchange exchange;
    private final Executor loop;
    private final String contentType;
    private boolean hasBegun;

    ChunkedOutput(HttpExchange exchange, Executor loop, String contentType) {
      this.exchange = exchange;
      this.loop = loop;
      this.contentType = contentType;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      beginResponse();
      for (int start = 0; start < length; start += CHUNK_BYTES) {
        ByteBuf chunk =
            Unpooled.wrappedBuffer(source, offset + start, Math.min(CHUNK_BYTES, length - start));
        CompletableFuture<Boolean> isSent = new CompletableFuture<>();
        loop.execute(
            () ->
                exchange
                    .writeChunk(chunk)
                    .addListener(result -> isSent.complete(result.isSuccess())));
        if (!isSent.join()) {
          throw new IOException("the client disconnected");
        }
      }
    }

    void beginResponse() {
      if (!hasBegun) {
        hasBegun = true;
        loop.execute(() -> exchange.beginStream(contentType));
      }
    }
  }
}
