package org.crosscut.lab.scams;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosscut.lab.scams.Scams.Scam;

/**
 * Recall and precision of alerted accounts. The reported payee, which is always found, counts for
 * nothing, and neither does a merchant at which the money did leave. Any other merchant is wrong.
 */
public final class Score {
  /** Over some reports. */
  public record Counts(int reports, int mules, int alerted, int right) {
    private Counts plus(Counts more) {
      return new Counts(
          reports + more.reports, mules + more.mules, alerted + more.alerted, right + more.right);
    }

    public double recall() {
      return (double) right / mules;
    }

    public double precision() {
      return (double) right / alerted;
    }

    public double wrongAReport() {
      return (double) (alerted - right) / reports;
    }

    @Override
    public String toString() {
      String wrong = "%.2f wrong alerts for each of %d reports".formatted(wrongAReport(), reports);
      return mules == 0
          ? wrong
          : "recall %.1f%%, precision %.1f%%, of %,d mules; %s"
              .formatted(100 * recall(), 100 * precision(), mules, wrong);
    }
  }

  private final Map<Shape, Counts> byShape = new EnumMap<>(Shape.class);

  public void add(Scam scam, Set<Integer> alerted) {
    List<Integer> counted =
        alerted.stream()
            .filter(
                account -> account != scam.reported().payee() && !scam.exits().contains(account))
            .toList();
    int right = (int) counted.stream().filter(scam.mules()::contains).count();
    byShape.merge(
        scam.shape(), new Counts(1, scam.mules().size(), counted.size(), right), Counts::plus);
  }

  public Counts of(Predicate<Shape> shapes) {
    return byShape.keySet().stream()
        .filter(shapes)
        .map(byShape::get)
        .reduce(new Counts(0, 0, 0, 0), Counts::plus);
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    byShape.forEach((shape, counts) -> lines.add(shape + ": " + counts));
    lines.add("all quick chains: " + of(Shape::isQuick));
    lines.add("all evasive chains: " + of(shape -> shape == Shape.SLOW || shape == Shape.DRIP));
    return lines;
  }
}
