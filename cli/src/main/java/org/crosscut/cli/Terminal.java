package org.crosscut.cli;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import org.crosscut.client.Reporter;
import picocli.CommandLine.Model.CommandSpec;

/** A command's output. Progress redraws one line on a terminal, and is sparse in a log. */
final class Terminal implements Reporter, AutoCloseable {
  private static final Duration REDRAW = Duration.ofMillis(100);
  private static final Duration LOG_LINE = Duration.ofSeconds(3);
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean interactive = isInteractive();
  private long shownAtNanos = System.nanoTime();
  private String shown = "";

  Terminal(CommandSpec command) {
    out = command.commandLine().getOut();
    err = command.commandLine().getErr();
  }

  /** Whether a person can see the output and answer. */
  static boolean isInteractive() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Prints a line of the command's result. */
  synchronized void print(String format, Object... values) {
    erase();
    out.println(String.format(Locale.ROOT, format, values));
    out.flush();
  }

  @Override
  public synchronized void progress(String state) {
    Duration gap = interactive ? REDRAW : LOG_LINE;
    if (state.equals(shown) || System.nanoTime() - shownAtNanos < gap.toNanos()) {
      return;
    }
    shownAtNanos = System.nanoTime();
    shown = state;
    err.print(interactive ? ERASE_LINE + state : state + System.lineSeparator());
    err.flush();
  }

  @Override
  public synchronized void note(String fact) {
    erase();
    err.println(fact);
    err.flush();
  }

  @Override
  public synchronized void close() {
    erase();
  }

  private void erase() {
    if (interactive && !shown.isEmpty()) {
      err.print(ERASE_LINE);
      err.flush();
    }
    shown = "";
  }
}
