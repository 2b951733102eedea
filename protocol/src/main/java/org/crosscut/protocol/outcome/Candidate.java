package org.crosscut.protocol.outcome;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * A small group of accounts that spans banks and keeps its money among itself. Its amounts are the
 * banks' rounded sums over raw edges.
 *
 * <pre>
 * Candidate = group accounts{banks} volume:amount cut:amount crossBankShare:thousandths
 *             links:tenths cluster foundAs rest:amount        0 unless it is below the volume
 *             nonMembers:amount
 *
 * </pre>
 *
 * <p>Outcomes before version 4 have no rest, and those before 5 nothing of non-members.
 *
 * @param group its number in the banks' label tables, which are written before the ranks are known
 * @param accountsByBank one count for each member, in the round's order of banks
 * @param nonMembers the weight of its payments with banks that are no members, which is in neither
 *     its volume nor its cut
 * @param smallerSide the lesser of its volume and that of all other accounts
 * @param crossBankShare of the money between its accounts, the part that goes from bank to bank
 * @param links how many equal pairs would spread that money as evenly, from the sparsifier
 * @param cluster the cluster or island that holds most of its accounts
 */
public record Candidate(
    int group,
    List<Long> accountsByBank,
    double volume,
    double cut,
    double nonMembers,
    double smallerSide,
    double crossBankShare,
    double links,
    int cluster,
    FoundAs foundAs)
    implements Spread {
  private static final double SHARE_STEPS = 1000;
  private static final double LINK_STEPS = 10;

  private static final int GROUP = ClusterTable.CONTEXTS;
  private static final int ACCOUNTS = GROUP + 1;
  private static final int VOLUME = ACCOUNTS + 1;
  private static final int CUT = VOLUME + 2;
  private static final int SHARE = CUT + 2;
  private static final int LINKS = SHARE + 1;
  private static final int CLUSTER = LINKS + 1;
  private static final int FOUND_AS = CLUSTER + 1;

  /** After the trails', since stored outcomes fix the contexts between. */
  private static final int REST = Trail.CONTEXTS;

  private static final int NON_MEMBERS = REST + 2;
  static final int LAST_CONTEXT = NON_MEMBERS + 1;

  /** The first context that this class leaves to others. */
  static final int CONTEXTS = FOUND_AS + 1;

  /** How a candidate lies in the clustering. */
  public enum FoundAs {
    /** It is all, or nearly all, of one of the k clusters. */
    CLUSTER,
    /** It is all, or nearly all, of an island. */
    ISLAND,
    /** The labels alone would not show it. */
    HIDDEN
  }

  /** Rounds as the format does, so that ranks follow from the published figures. */
  public Candidate {
    volume = ClusterTable.SCALE.round(volume);
    cut = ClusterTable.SCALE.round(cut);
    nonMembers = ClusterTable.SCALE.round(nonMembers);
    smallerSide = ClusterTable.SCALE.round(smallerSide) < volume ? smallerSide : volume;
    crossBankShare = Math.round(crossBankShare * SHARE_STEPS) / SHARE_STEPS;
    links = roundLinks(links);
  }

  Candidate spread(List<Long> byBank) {
    return new Candidate(
        group,
        byBank,
        volume,
        cut,
        nonMembers,
        smallerSide,
        crossBankShare,
        links,
        cluster,
        foundAs);
  }

  /** As they are published. */
  public static double roundLinks(double links) {
    return Math.round(links * LINK_STEPS) / LINK_STEPS;
  }

  public double conductance() {
    return cut == 0 ? 0 : cut / Math.max(cut, smallerSide);
  }

  /** The money between its accounts. */
  public double inside() {
    return (volume - cut) / 2;
  }

  /** The share of all its accounts' weight that stays among them. */
  public double kept() {
    return 1 - (cut + nonMembers) / (volume + nonMembers);
  }

  public double score() {
    return score(inside() * crossBankShare, links, kept());
  }

  /**
   * What candidates are ranked by: the money that crosses banks inside the group, less one link's
   * worth, as one large payment makes no ring, and discounted by the share of its volume that it
   * keeps.
   */
  public static double score(double acrossBanks, double links, double kept) {
    return acrossBanks * (1 - 1 / links) * kept * kept;
  }

  /** The parts of {@link #score()}, in a sentence. */
  public String reason(Weighting weights) {
    String unit =
        switch (weights) {
          case AMOUNT -> "money";
          case COUNT -> "count of payments";
          case LOG -> "weight";
        };
    return String.format(
            Locale.ROOT,
            "%d accounts at %d banks keep %.0f%% of their %s among themselves: about %s, spread"
                + " over the equal of %.1f pairs, and %.0f%% of it crosses banks.",
            accounts(),
            banks(),
            Math.floor(100 * kept()),
            unit,
            roughly(inside()),
            links,
            100 * crossBankShare)
        + (nonMembers == 0
            ? ""
            : String.format(
                Locale.ROOT,
                " Of all their %s, %.0f%% is with non-members.",
                unit,
                100 * nonMembers / (volume + nonMembers)));
  }

  private static String roughly(double amount) {
    double rounded = Double.parseDouble(String.format(Locale.ROOT, "%.1e", amount));
    return String.format(Locale.ROOT, rounded >= 10 ? "%,.0f" : "%.2g", rounded);
  }

  void write(SymbolWriter out) {
    out.put(GROUP, group);
    accountsByBank.forEach(count -> out.put(ACCOUNTS, Math.toIntExact(count)));
    ClusterTable.SCALE.put(out, VOLUME, volume);
    ClusterTable.SCALE.put(out, CUT, cut);
    out.put(SHARE, (int) Math.round((1 - crossBankShare) * SHARE_STEPS));
    out.put(LINKS, (int) Math.round(links * LINK_STEPS));
    out.put(CLUSTER, cluster);
    out.put(FOUND_AS, foundAs.ordinal());
    ClusterTable.SCALE.put(out, REST, smallerSide < volume ? smallerSide : 0);
    ClusterTable.SCALE.put(out, NON_MEMBERS, nonMembers);
  }

  static Candidate read(SymbolReader in, ClusterTable clusters, int version) {
    int group = in.get(GROUP);
    Long[] accounts = new Long[clusters.banks()];
    Arrays.setAll(accounts, _ -> (long) in.get(ACCOUNTS));
    double volume = ClusterTable.SCALE.get(in, VOLUME);
    double cut = ClusterTable.SCALE.get(in, CUT);
    double share = 1 - in.get(SHARE) / SHARE_STEPS;
    double links = in.get(LINKS) / LINK_STEPS;
    int cluster = in.getBelow(CLUSTER, clusters.size());
    FoundAs foundAs = FoundAs.values()[in.getBelow(FOUND_AS, FoundAs.values().length)];
    double rest =
        version >= Outcome.VERSION_WITH_KIN
            ? ClusterTable.SCALE.get(in, REST)
            : Math.max(cut, clusters.volume() - volume);
    double nonMembers =
        version >= Outcome.VERSION_WITH_UNLISTED ? ClusterTable.SCALE.get(in, NON_MEMBERS) : 0;
    double smallerSide = rest == 0 ? volume : Math.min(volume, rest);
    return new Candidate(
        group,
        List.of(accounts),
        volume,
        cut,
        nonMembers,
        smallerSide,
        share,
        links,
        cluster,
        foundAs);
  }
}
