package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * A ring as it was last listed, in this round or an earlier one.
 *
 * <pre>
 * Listings = count {@link Trail Trails} (round rank lost accounts{banks}){count}
 * </pre>
 *
 * @param lost if it has merged into another, its accounts that were not in that when it was last
 *     listed; else 0
 */
public record Listing(Trail trail, long round, int rank, List<Long> accountsByBank, int lost)
    implements Spread {
  /** A lead is forgotten once it has missed more rounds than this. */
  public static final int MOST_MISSED_ROUNDS = 100;

  private static final int ROUND = Candidate.LAST_CONTEXT + 1;
  private static final int RANK = ROUND + 1;
  private static final int LOST = RANK + 1;
  private static final int ACCOUNTS = LOST + 1;
  static final int LAST_CONTEXT = ACCOUNTS;

  public Listing losing(int accounts) {
    return new Listing(trail, round, rank, accountsByBank, accounts);
  }

  /**
   * By id, the lead that each has merged into: the one of those with its id that was listed last.
   *
   * @param known the last listed first
   */
  public static Map<Trail.Id, Listing> heirs(List<Listing> known) {
    Map<Trail.Id, Listing> heirs = new HashMap<>();
    for (Listing lead : known.reversed()) {
      // It has been listed by itself since.
      heirs.remove(lead.trail.ownId());
      lead.trail.absorbed().forEach(id -> heirs.put(id, lead));
    }
    return heirs;
  }

  Listing spread(List<Long> byBank) {
    return new Listing(trail, round, rank, byBank, lost);
  }

  /** Zero for a bank that has joined since. */
  public int accountsAt(int bank) {
    return bank < accountsByBank.size() ? Math.toIntExact(accountsByBank.get(bank)) : 0;
  }

  static void write(List<Listing> listings, int banks, SymbolWriter out, int version) {
    out.put(ROUND, listings.size());
    Trail.write(listings.stream().map(Listing::trail).toList(), out, version);
    for (Listing listing : listings) {
      Outcome.putRound(out, ROUND, listing.round);
      out.put(RANK, listing.rank);
      out.put(LOST, listing.lost);
      for (int bank = 0; bank < banks; bank++) out.put(ACCOUNTS, listing.accountsAt(bank));
    }
  }

  static List<Listing> read(SymbolReader in, int banks, int version) {
    List<Listing> listings = new ArrayList<>();
    for (Trail trail : Trail.read(in, in.getCount(ROUND), version)) {
      long round = Outcome.getRound(in, ROUND);
      int rank = in.get(RANK);
      int lost = in.get(LOST);
      List<Long> accounts = Stream.generate(() -> (long) in.get(ACCOUNTS)).limit(banks).toList();
      listings.add(new Listing(trail, round, rank, accounts, lost));
    }
    return List.copyOf(listings);
  }
}
