package org.quorate.testkit.bench;

/** What a booking waited for. Of several causes, the first in this order is the main one. */
enum DelayCause {
  ADMISSION("admission"),
  SLOW_CLIENT_MACHINE("a slow client machine"),
  ROUTES("routes"),
  SLOW_DEVICE("a slow link or function"),
  RIVAL_CHAIN("a chain of rivals"),
  ORPHAN("an orphan"),
  LIVE_RIVAL("a live rival"),
  SECOND_ATTEMPT("a second attempt"),
  SLOW_NODE("a slow node"),
  LOSS("loss"),
  UNKNOWN("no known cause");

  private final String description;

  DelayCause(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
