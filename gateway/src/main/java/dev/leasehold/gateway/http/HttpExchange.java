package dev.leasehold.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. Methods run on the connection's event loop. */
public final class HttpExchange {
  /** Served pages load only their own assets, so injected markup can neither run nor send data. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; connect-src 'self' ws: wss:; img-src 'self' data:; base-uri 'none';"
          + " form-action 'self'; frame-ancestors 'none'";

  /** Callbacks for a response that stays open. */
  public interface StreamListener {
    /** Called every {@link ClientConnection#TIMER_SECONDS}. */
    void onTimer();

    /** Called when most of the unsent output has been sent. */
    void onWritable();

    void onClosed();
  }

  private final HttpConnection handler;
  private final ClientConnection connection;
  private final HttpRequest request;
  private @Nullable List<String> pathSegments;
  private @Nullable StreamListener streamListener;
  private boolean allowsAnyOrigin;
  private @Nullable String allowedMethods;

  HttpExchange(HttpConnection handler, ClientConnection connection, HttpRequest request) {
    this.handler = handler;
    this.connection = connection;
    this.request = request;
  }

  public HttpRequest getRequest() {
    return request;
  }

  public ClientConnection getConnection() {
    return connection;
  }

  /** Returns the percent-decoded segments after the path's leading slash. */
  public List<String> getPathSegments() {
    if (pathSegments == null) {
      String path = new QueryStringDecoder(request.uri()).rawPath();
      if (!path.startsWith("/")) {
        throw new ApiException(ErrorCode.INVALID_REQUEST, "the request target must start with /");
      }
      pathSegments = Arrays.asList(path.substring(1).split("/", -1));
      pathSegments.replaceAll(HttpExchange::decodePercentEscapes);
    }
    return pathSegments;
  }

  /** Returns the token of the {@code Authorization} header, or null if it has no bearer token. */
  public @Nullable String getBearerToken() {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    String scheme = "Bearer ";
    return header.regionMatches(true, 0, scheme, 0, scheme.length())
        ? header.substring(scheme.length()).strip()
        : null;
  }

  /** Throws an {@link ApiException} unless the request has {@code method}. */
  public void requireMethod(HttpMethod method) {
    if (!request.method().equals(method)) {
      throw refuseMethod(method.name());
    }
  }

  /** Returns the error for a path that has only {@code methods}, and sets the header Allow. */
  ApiException refuseMethod(String methods) {
    allowedMethods = methods;
    return new ApiException(
        ErrorCode.METHOD_NOT_ALLOWED,
        "the HTTP method (" + request.method() + ") must be " + methods);
  }

  /** Lets pages of any origin read the response. No cookie authorizes a request, so it is safe. */
  public void allowAnyOrigin() {
    allowsAnyOrigin = true;
  }

  /** Answers a CORS preflight request. */
  public void sendPreflightResponse(String allowedHeaders) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
    setHeaders(response, HttpHeaderValues.TEXT_PLAIN)
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, allowedHeaders)
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 86_400);
    finishResponse(connection.write(response, 0));
  }

  /**
   * Decodes strictly: a lenient decoder maps different malformed inputs to the same replacement
   * character, and with it to the same object.
   *
   * @param text bytes from the request head, one per character
   */
  public static String decodePercentEscapes(String text) {
    byte[] bytes = new byte[text.length()];
    int length = 0;
    int allBits = 0;
    try {
      for (int index = 0; index < text.length(); index++) {
        int next = text.charAt(index);
        if (next == '%') {
          next = HexFormat.fromHexDigits(text, index + 1, index + 3);
          index += 2;
        }
        allBits |= next;
        bytes[length++] = (byte) next;
      }
      return allBits < 0x80
          ? new String(bytes, 0, length, UTF_8)
          : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (CharacterCodingException
        | IllegalArgumentException
        | IndexOutOfBoundsException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "'" + text + "' is not percent-encoded UTF-8", error);
    }
  }

  /** Decodes a header value, which Netty presents as one character per byte. */
  public static String decodeUtf8(String value) {
    return decodePercentEscapes(value.replace("%", "%25"));
  }

  /** Returns a writer for a body of about {@code expectedBytes}. */
  public JsonOutput createJsonBody(int expectedBytes) {
    return new JsonOutput(connection.getChannel().alloc().buffer(expectedBytes));
  }

  /** Sends the complete response, and takes ownership of {@code body}. */
  public void sendResponse(int status, CharSequence contentType, ByteBuf body) {
    int byteCount = body.readableBytes();
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
    setHeaders(response, contentType).setInt(HttpHeaderNames.CONTENT_LENGTH, byteCount);
    finishResponse(connection.write(response, byteCount));
  }

  public void sendProblem(ObjectReply.Failure error) {
    sendResponse(
        error.code().getHttpStatus(),
        "application/problem+json",
        createJsonBody(256).putProblem(error).finish());
  }

  /** Sends the head of a chunked response with status 200. */
  public void beginStream(CharSequence contentType) {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      HttpUtil.setKeepAlive(request, false);
    } else {
      HttpUtil.setTransferEncodingChunked(response, true);
    }
    setHeaders(response, contentType).set("x-accel-buffering", "no");
    connection.write(response, 0);
  }

  public ChannelFuture writeChunk(ByteBuf chunk) {
    return connection.write(new DefaultHttpContent(chunk), chunk.readableBytes());
  }

  public void endStream() {
    finishResponse(connection.write(LastHttpContent.EMPTY_LAST_CONTENT, 0));
  }

  public void setStreamListener(StreamListener listener) {
    streamListener = listener;
  }

  /** Hands the connection over to {@code protocolHandler}, after a successful upgrade. */
  public void switchProtocol(ChannelHandler protocolHandler) {
    connection.getChannel().pipeline().replace(handler, "protocol", protocolHandler);
    connection.getChannel().config().setAutoRead(true);
  }

  @Nullable StreamListener getStreamListener() {
    return streamListener;
  }

  private void finishResponse(ChannelFuture written) {
    streamListener = null;
    handler.finishExchange(written, HttpUtil.isKeepAlive(request));
  }

  private HttpHeaders setHeaders(HttpResponse response, CharSequence contentType) {
    HttpHeaders headers = response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    HttpUtil.setKeepAlive(headers, request.protocolVersion(), HttpUtil.isKeepAlive(request));
    switch (response.status().code()) {
      case 401 -> headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      case 429, 503 -> headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
      default -> {}
    }
    if (allowedMethods != null) {
      headers.set(HttpHeaderNames.ALLOW, allowedMethods);
    }
    if (allowsAnyOrigin && request.headers().contains(HttpHeaderNames.ORIGIN)) {
      headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
      headers.set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Retry-After");
    }
    if (!request.method().equals(HttpMethod.POST)) {
      headers.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
      headers.set("x-content-type-options", "nosniff");
    }
    if (request.uri().startsWith("/console")) {
      headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    }
    return headers;
  }
}
