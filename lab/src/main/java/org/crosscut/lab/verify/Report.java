package org.crosscut.lab.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** What a verification found: a verdict on each promise, and the figures behind them. */
public final class Report {
  public enum Verdict {
    OK,
    FAIL,
    SKIPPED
  }

  public record Check(String name, Verdict verdict, String detail) {
    @Override
    public String toString() {
      return "%-7s %s: %s".formatted(verdict == Verdict.OK ? "ok" : verdict, name, detail);
    }
  }

  private final List<Check> checks = new ArrayList<>();
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final Consumer<Check> listener;

  Report(Consumer<Check> listener) {
    this.listener = listener;
  }

  public List<Check> checks() {
    return List.copyOf(checks);
  }

  public List<Check> failures() {
    return checks.stream().filter(check -> check.verdict() == Verdict.FAIL).toList();
  }

  /** By name, in the order measured. A figure that could not be measured is absent. */
  public Map<String, Double> figures() {
    return Collections.unmodifiableMap(figures);
  }

  /** Records a verdict, and returns whether the check holds. */
  boolean check(String name, boolean holds, String format, Object... values) {
    String detail = String.format(Locale.ROOT, format, values);
    add(new Check(name, holds ? Verdict.OK : Verdict.FAIL, detail));
    return holds;
  }

  void skip(String name, String reason) {
    add(new Check(name, Verdict.SKIPPED, reason));
  }

  void figure(String name, double value) {
    figures.put(name, value);
  }

  private void add(Check check) {
    checks.add(check);
    listener.accept(check);
  }
}
