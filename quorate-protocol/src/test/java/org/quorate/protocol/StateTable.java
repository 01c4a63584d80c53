package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.provider.Arguments;

/** The expected result of every event in every state of a machine. */
public final class StateTable {
  private StateTable() {}

  /**
   * Returns a state, an event and the expected result for each pair of constants.
   *
   * @param text lines of the form {@code STATE... | EVENT... | result}, which cover each pair
   *     exactly once; the event {@code *} stands for those that the state's earlier lines omit
   */
  public static <S extends Enum<S>, E extends Enum<E>> List<Arguments> parseTable(
      Class<S> stateType, Class<E> eventType, String text) {
    Table<S, E, String> results = TreeBasedTable.create();
    Splitter words = Splitter.on(' ').omitEmptyStrings();
    for (String line : Splitter.on('\n').omitEmptyStrings().split(text)) {
      List<String> columns = Splitter.on('|').trimResults().splitToList(line);
      for (String stateName : words.split(columns.get(0))) {
        Map<E, String> row = results.row(Enum.valueOf(stateType, stateName));
        for (String eventName : words.split(columns.get(1))) {
          if (eventName.equals("*")) {
            EnumSet.allOf(eventType).forEach(event -> row.putIfAbsent(event, columns.get(2)));
          } else {
            checkArgument(
                row.put(Enum.valueOf(eventType, eventName), columns.get(2)) == null,
                "%s in %s has two results",
                eventName,
                stateName);
          }
        }
      }
    }
    List<Arguments> cases = new ArrayList<>();
    for (S state : stateType.getEnumConstants()) {
      for (E event : eventType.getEnumConstants()) {
        checkArgument(results.contains(state, event), "%s in %s has no result", event, state);
        cases.add(Arguments.of(state, event, results.get(state, event)));
      }
    }
    return cases;
  }
}
