package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.bank.flows.Lead.Asker;

/**
 * Decides how many links continue each {@link Lead}. The links that continue one share the rest of
 * its allowance. Only the next banks know what each needs, so they hand back what they do not use,
 * and that is dealt again. They tell only how many links they will show, and whether there are
 * more.
 *
 * <pre>
 * Used  = Envelope("flow-used-N", 1, Symbols((allowance isOpen)*))     only for open leads
 * Dealt = Envelope("flow-dealt-N", 1, Symbols((allowance isOpen)*))    the same
 * </pre>
 */
final class Allowances {
  /** The links that may continue one of a watched account, at all hops together. */
  static final int WHOLE = 24;

  static final int MOST_AT_AN_ACCOUNT = 16;

  private final Peers peers;
  private final Asker self;
  private final int quota;

  /** By asker, how many links it has been shown. */
  private final Map<Asker, Integer> spent = new HashMap<>();

  Allowances(Peers peers, Asker self, int quota) {
    this.peers = peers;
    this.self = self;
    this.quota = quota;
  }

  /** Grants the sequels that fit their asker's quota: each one's best, then its second. */
  void grant(List<Lead> arrivals) {
    for (int turn = 0; turn < MOST_AT_AN_ACCOUNT; turn++) {
      for (Lead one : arrivals) {
        if (turn != one.granted || turn >= Math.min(one.allowance, one.sequels.size())) continue;
        one.isOverQuota = !one.asker.equals(self) && spent.getOrDefault(one.asker, 0) >= quota;
        if (one.isOverQuota) continue;
        spent.merge(one.asker, 1, Integer::sum);
        one.granted++;
      }
    }
  }

  /** Deals what the leads that continue one link have left among the open ones, by their money. */
  static void deal(List<Lead> siblings) {
    int rest = WHOLE - siblings.stream().mapToInt(one -> 1 + one.allowance).sum();
    List<Lead> open = open(siblings);
    if (rest == 0) open.forEach(one -> one.isOpen = false);
    double[] money =
        open.stream()
            .mapToDouble(one -> Sizes.ratio(one.link().size(), open.getFirst().link().size()))
            .toArray();
    for (int i = 0; i < money.length; i++) {
      int share = (int) Math.round(rest * money[i] / Arrays.stream(money, i, money.length).sum());
      open.get(i).allowance += share;
      rest -= share;
    }
  }

  /**
   * Grants and deals in turns. Each pass uses up an allowance or closes one of its leads.
   *
   * @param families the leads that this bank asks about, by the link that they continue
   * @param asked the same, by bank, as the {@code arrivals} are
   */
  void settle(List<List<Lead>> families, List<List<Lead>> asked, List<List<Lead>> arrivals) {
    List<Lead> here = arrivals.stream().flatMap(List::stream).toList();
    List<Lead> all = Stream.concat(here.stream(), asked.stream().flatMap(List::stream)).toList();
    for (int pass = 1; !open(all).isEmpty(); pass++) {
      report("flow-used-" + pass, () -> use(open(here)), arrivals, asked);
      report("flow-dealt-" + pass, () -> families.forEach(Allowances::deal), asked, arrivals);
    }
  }

  private void use(List<Lead> arrivals) {
    grant(arrivals);
    for (Lead one : arrivals) {
      one.allowance = one.granted;
      one.isOpen =
          !one.isOverQuota && one.granted < Math.min(one.sequels.size(), MOST_AT_AN_ACCOUNT);
    }
  }

  /** Decides on this bank's ends of the open leads, and copies each decision to the other end. */
  private void report(
      String topic, Runnable decision, List<List<Lead>> decidedHere, List<List<Lead>> others) {
    List<List<Lead>> told = decidedHere.stream().map(Allowances::open).toList();
    List<List<Lead>> heard = others.stream().map(Allowances::open).toList();
    decision.run();
    peers.tell(
        topic,
        peers.those(peer -> !told.get(peer).isEmpty()),
        (out, peer) -> {
          for (Lead one : told.get(peer)) {
            out.put(0, one.allowance);
            out.put(1, one.isOpen ? 1 : 0);
          }
        });
    peers.hear(
        topic,
        peers.those(peer -> !heard.get(peer).isEmpty()),
        (in, peer) -> {
          for (Lead one : heard.get(peer)) {
            one.allowance = in.getBelow(0, WHOLE + 1);
            one.isOpen = in.get(1) == 1;
          }
        });
    for (int i = 0; i < told.get(self.bank()).size(); i++) {
      Lead decided = told.get(self.bank()).get(i);
      Lead other = heard.get(self.bank()).get(i);
      other.allowance = decided.allowance;
      other.isOpen = decided.isOpen;
    }
  }

  private static List<Lead> open(List<Lead> leads) {
    return leads.stream().filter(one -> one.isOpen).toList();
  }
}
