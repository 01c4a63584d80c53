package org.quorate.testkit.scenario;

import org.quorate.api.TransactionRequest;

/** Requests that append one suffix to several records. */
final class AppendRequests {
  private AppendRequests() {}

  static TransactionRequest createAppend(String suffix, String... keys) {
    return createAppendBuilder(suffix, keys).build();
  }

  static TransactionRequest.Builder createAppendBuilder(String suffix, String... keys) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (String key : keys) {
      request.append(key, suffix);
    }
    return request;
  }
}
