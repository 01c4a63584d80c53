package org.quorate.cli;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.logging.LogRecord;
import org.quorate.gateway.json.JsonForms;

/** The forms of a log record. In each, text from users and peers cannot start another record. */
enum LogFormat {
  /** Time, level, class and message on one line. A stack trace follows, indented. */
  TEXT,
  /** Level and message, for progress in a terminal. */
  BRIEF,
  /** One JSON object on one line. */
  JSON;

  String formatRecord(LogRecord record) {
    String level =
        switch (record.getLevel().getName()) {
          case "SEVERE" -> "ERROR";
          case "WARNING" -> "WARN";
          case "INFO" -> "INFO";
          default -> "DEBUG";
        };
    String message = String.valueOf(record.getMessage());
    String logger = String.valueOf(record.getLoggerName());
    Throwable thrown = record.getThrown();
    if (this == JSON) {
      ImmutableMap.Builder<String, String> fields =
          ImmutableMap.<String, String>builder()
              .put("time", formatTime(record))
              .put("level", level)
              .put("logger", logger)
              .put("thread", Thread.currentThread().getName())
              .put("message", message);
      if (thrown != null) {
        fields.put("exception", Throwables.getStackTraceAsString(thrown));
      }
      return JsonForms.formatFields(fields.buildOrThrow());
    }
    String className = logger.substring(logger.lastIndexOf('.') + 1);
    StringBuilder text =
        new StringBuilder(
            this == BRIEF ? level : formatTime(record) + " " + level + " " + className + " -");
    text.append(' ').append(replaceControls(message));
    if (thrown != null) {
      Throwables.getStackTraceAsString(thrown)
          .lines()
          .forEach(line -> text.append("\n\t").append(replaceControls(line.strip())));
    }
    return text.toString();
  }

  private static String formatTime(LogRecord record) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSXXX")
        .format(record.getInstant().atZone(ZoneId.systemDefault()));
  }

  private static String replaceControls(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, '?');
  }
}
