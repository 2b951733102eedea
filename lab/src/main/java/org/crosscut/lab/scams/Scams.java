package org.crosscut.lab.scams;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosscut.client.Failure;

/**
 * Three weeks of payments, with scams that begin on the days 12 and 13.
 *
 * @param rows in order of time
 */
public record Scams(int accounts, List<Row> rows, List<Scam> reports) {
  public static final int DAYS = 21;
  public static final int HOUR = 3600;
  public static final int DAY = 24 * HOUR;

  /** No scam begins before this second. */
  public static final int FIRST_SCAM = 12 * DAY;

  /**
   * @param id one of its own
   * @param second since the first day began
   */
  public record Row(int id, int payer, int payee, int second, long cents) {}

  /**
   * @param mules the accounts that its money reached, but for the reported payee and the exits
   * @param exits the merchants at which it left
   */
  public record Scam(Shape shape, Row reported, Set<Integer> mules, Set<Integer> exits) {}

  /**
   * @param rate payments an account a day
   * @param each how many reports of each shape
   */
  public static Scams generate(int accounts, double rate, int each, long seed) {
    if (accounts < 1000 || accounts > 200_000 || each < 1 || each > accounts / 100) {
      throw new Failure(
          "scams need 1,000 to 200,000 accounts, and 1 report to one for 100 of them.");
    }
    SplittableRandom random = new SplittableRandom(seed);
    Everyday traffic = new Everyday(accounts, rate, random.split());
    List<Scam> reports = new ArrayList<>();
    Chains chains = new Chains(traffic, each, random);
    for (Shape shape : Shape.values()) {
      for (int left = each; left > 0; left--) reports.add(chains.plant(shape));
    }
    List<Row> rows = new ArrayList<>(traffic.rows);
    rows.sort(Comparator.comparingInt(Row::second));
    return new Scams(accounts, rows, reports);
  }
}
