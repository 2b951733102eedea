package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * Accounts between which money has moved, within days, in payments that are new for them.
 *
 * <pre>
 * Flow = list shape count (bankGap accounts){count} links crossing passing scoreFall:signed
 * </pre>
 *
 * @param links its directed pairs
 * @param crossing those of them that go from one bank to another
 * @param passing its accounts that pay on a like amount to what they were paid
 * @param points its score, in {@linkplain FlowList#POINTS_A_UNIT points}
 */
public record Flow(
    FlowList list,
    Shape shape,
    List<Long> accountsByBank,
    int links,
    int crossing,
    int passing,
    int points)
    implements Spread {
  public static final int MOST_ACCOUNTS = 256;

  private static final int KIND = Listing.LAST_CONTEXT + 1;
  private static final int BANKS = KIND + 2;
  private static final int ACCOUNTS = BANKS + 2;
  private static final int LINKS = ACCOUNTS + 1;
  private static final int SCORE = LINKS + 3;
  static final int LAST_CONTEXT = SCORE;

  /** The nearest of the usual typologies. Stored outcomes depend on their order. */
  public enum Shape {
    CHAIN("Money moves along a chain"),
    CYCLE("Money goes round and comes back to where it began"),
    FAN_IN("Several accounts pay into one"),
    FAN_OUT("One account pays out to several"),
    GATHER_SCATTER("One account collects from several and pays out to several"),
    SCATTER_GATHER("One account pays several, which pay on into one"),
    BIPARTITE("Several accounts pay the same several others"),
    STACK("Money moves through layers of accounts"),
    MIXED("Money moves along branching paths"),

    /** Of any flow with two accounts. It is stored as a chain. */
    PAIR("One account pays another");

    private final String words;

    Shape(String words) {
      this.words = words;
    }

    /** As in {@code fan-in}. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public Flow {
    if (accountsByBank.stream().mapToLong(Long::longValue).sum() == 2) shape = Shape.PAIR;
  }

  /** As a ring's, under a letter of its own. */
  public static String id(Trail.Id id) {
    return "F" + id.round() + "-" + id.rank();
  }

  Flow spread(List<Long> byBank) {
    return new Flow(list, shape, byBank, links, crossing, passing, points);
  }

  public double score() {
    return (double) points / FlowList.POINTS_A_UNIT;
  }

  /** Why it is listed, in words. */
  public String reason() {
    String why =
        switch (list) {
          case MAIN -> "";
          case BUSY -> " All are busy accounts, for which one such payment says little.";
          case WATCHED -> " It is listed because a bank watches one of them.";
        };
    if (shape == Shape.PAIR) {
      String where = crossing > 0 ? "another bank" : "the same bank";
      return "%s at %s, for the first time or much more than before.%s"
          .formatted(shape.words, where, why);
    }
    String when = list == FlowList.WATCHED ? "in the last weeks" : "days apart at most";
    return "%s: %d accounts at %s made new or much larger payments, %s, on %s, %d of them between banks."
            .formatted(
                shape.words, accounts(), some(banks(), "bank"), when, some(links, "pair"), crossing)
        + (passing == 0 ? "" : " " + some(passing, "account") + " paid on about what came in.")
        + why;
  }

  private static String some(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  void write(SymbolWriter out, int pointsBefore) {
    out.put(KIND, list.ordinal());
    out.put(KIND + 1, (shape == Shape.PAIR ? Shape.CHAIN : shape).ordinal());
    out.put(BANKS, banks());
    for (int bank = 0, next = 0; bank < accountsByBank.size(); bank++) {
      if (accountsByBank.get(bank) == 0) continue;
      out.put(BANKS + 1, bank - next);
      out.put(ACCOUNTS, Math.toIntExact(accountsByBank.get(bank)));
      next = bank + 1;
    }
    out.putSigned(LINKS, links - (int) accounts());
    out.put(LINKS + 1, links - crossing);
    out.put(LINKS + 2, passing);
    out.putSigned(SCORE, pointsBefore - points);
  }

  static Flow read(SymbolReader in, int banks, int pointsBefore) {
    FlowList list = FlowList.values()[in.getBelow(KIND, FlowList.values().length)];
    Shape shape = Shape.values()[in.getBelow(KIND + 1, Shape.values().length)];
    List<Long> byBank = new ArrayList<>(Collections.nCopies(banks, 0L));
    int accounts = 0;
    for (int left = in.get(BANKS), bank = 0; left > 0; left--, bank++) {
      bank += in.getBelow(BANKS + 1, banks - bank);
      int here = in.get(ACCOUNTS);
      byBank.set(bank, (long) here);
      accounts += here;
    }
    int links = accounts + in.getSigned(LINKS);
    int crossing = links - in.get(LINKS + 1);
    int passing = in.get(LINKS + 2);
    int points = pointsBefore - in.getSigned(SCORE);
    return new Flow(list, shape, List.copyOf(byBank), links, crossing, passing, points);
  }
}
