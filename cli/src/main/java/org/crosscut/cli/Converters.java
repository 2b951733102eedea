package org.crosscut.cli;

import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.Function;
import org.crosscut.base.Weighting;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Reads options as people type them, and says in plain words what was expected. */
final class Converters {
  private Converters() {}

  static CommandLine register(CommandLine command) {
    DateTimeFormatter clock = DateTimeFormatter.ofPattern("H:mm", Locale.ROOT);
    add(command, Duration.class, "a time such as 30s, 10m, 2h or 7d", Converters::duration);
    add(command, LocalTime.class, "a time such as 02:30", text -> LocalTime.parse(text, clock));
    add(command, ZoneId.class, "a time zone such as Europe/Amsterdam", ZoneId::of);
    add(command, Weighting.class, "amount, count or log", Weighting::parse);
    add(command, Charset.class, "an encoding such as windows-1252", Charset::forName);
    return command;
  }

  private static <T> void add(
      CommandLine command, Class<T> type, String expected, Function<String, T> parse) {
    command.registerConverter(
        type,
        text -> {
          try {
            return parse.apply(text);
          } catch (DateTimeException | IllegalArgumentException e) {
            throw new TypeConversionException("'" + text + "' is not " + expected);
          }
        });
  }

  private static Duration duration(String text) {
    if (!text.matches("0|\\d+[smhd]")) {
      throw new IllegalArgumentException(text);
    }
    return text.equals("0")
        ? Duration.ZERO
        : Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
