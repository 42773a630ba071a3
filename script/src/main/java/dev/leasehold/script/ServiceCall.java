package dev.leasehold.script;

/** The parameters of {@code ctx.callService}; {@code arguments} is UTF-8 JSON. */
public record ServiceCall(String service, String method, byte[] arguments, long timeoutMillis) {}
