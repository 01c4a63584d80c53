package org.quorate.api;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * One page of a poll of the change feed.
 *
 * @param changes the events, which may be none although more follow
 * @param cursor the argument of the next call; store it only after handling {@code changes}
 * @param hasMore whether the poll has further pages
 */
public record ChangePage(List<ChangeEvent> changes, ChangeCursor cursor, boolean hasMore) {
  /** Copies {@code changes}. */
  public ChangePage {
    changes = ImmutableList.copyOf(changes);
  }
}
