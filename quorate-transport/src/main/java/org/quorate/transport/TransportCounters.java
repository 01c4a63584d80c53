package org.quorate.transport;

/** The names of the transport's counters. Byte counts are UDP payload, without IP headers. */
public final class TransportCounters {
  public static final String DATAGRAMS_SENT = "datagrams_sent";
  public static final String BYTES_SENT = "bytes_sent";
  public static final String DATAGRAMS_RECEIVED = "datagrams_received";
  public static final String BYTES_RECEIVED = "bytes_received";
  public static final String KEY_AGREEMENTS = "key_agreements";
  public static final String CREDENTIAL_CHECKS = "credential_checks";
  public static final String CHALLENGES_SENT = "address_challenges_sent";
  public static final String CHUNKS_LOST = "chunks_lost";
  public static final String MESSAGES_PADDED = "messages_padded";
  public static final String SOCKET_ERRORS = "socket_errors";
  public static final String DROPPED_MALFORMED = "datagrams_dropped_malformed";
  public static final String DROPPED_VERSION = "datagrams_dropped_version";
  public static final String DROPPED_FOREIGN = "datagrams_dropped_foreign";
  public static final String DROPPED_UNAUTHENTIC = "datagrams_dropped_unauthentic";
  public static final String DROPPED_REPLAYED = "datagrams_dropped_replayed";
  public static final String DROPPED_OVERLOAD = "datagrams_dropped_overload";
  public static final String MESSAGES_MALFORMED = "messages_dropped_malformed";
  public static final String MESSAGES_OVERFLOW = "messages_dropped_overflow";
  public static final String MESSAGES_OVERSIZED = "messages_dropped_oversized";
  public static final String MESSAGES_UNDELIVERABLE = "messages_dropped_undeliverable";

  private TransportCounters() {}
}
