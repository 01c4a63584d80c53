package org.quorate.client.http;

/**
 * One request of the HTTP API, which any gateway may get any number of times.
 *
 * @param target the path below {@code /v1/}, with its query
 * @param body JSON, or empty for a request without one
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
record GatewayRequest(String method, String target, byte[] body) {
  GatewayRequest(String method, String target) {
    this(method, target, new byte[0]);
  }
}
