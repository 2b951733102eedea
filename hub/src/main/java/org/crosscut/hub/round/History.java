package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.hub.analysis.Descent;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.PageBundles;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.lasting.LastingIds;
import org.crosscut.spectral.lasting.Overlaps;
import org.jspecify.annotations.Nullable;

/**
 * Where the banks say that their accounts were in the last clustering. If they name different
 * rounds, the newest counts and the other banks are left out. All methods are collective.
 */
final class History {
  private final Graph graph;
  private final long since;
  private final int banks;

  /** The banks that have that round's labels. */
  private final int[] witnesses;

  /** By owned vertex, unless no bank has any. */
  private final int[] earlier;

  History(Merged merged, Courier courier) {
    this.graph = merged.graph();
    long[] rounds =
        Banks.hear(courier, merged.layout().banks(), EarlierLabels.TOPIC).stream()
            .mapToLong(EarlierLabels::decodeRound)
            .toArray();
    this.banks = rounds.length;
    this.since = Arrays.stream(rounds).max().orElse(Lineage.NO_ROUND);
    this.witnesses = IntStream.range(0, rounds.length).filter(b -> rounds[b] == since).toArray();
    List<Page> own = merged.pages();
    int[] told = Indices.where(own.size(), i -> isKnown() && rounds[own.get(i).bank()] == since);
    List<byte[]> coded =
        new PageBundles(courier, EarlierLabels.TOPIC)
            .receive(Arrays.stream(told).mapToObj(i -> own.get(i).place()).toList());
    this.earlier = new int[isKnown() ? graph.owned() : 0];
    if (told.length < own.size()) Arrays.fill(earlier, Overlaps.UNKNOWN);
    Parallel.forEach(
        told.length,
        i -> {
          Page page = own.get(told[i]);
          int[] read = EarlierLabels.decodePage(coded.get(i), merged.runs().get(told[i]));
          System.arraycopy(read, 0, earlier, merged.firstSlot(page), page.rows());
        });
  }

  /**
   * Each bank's word on the earlier round's rings, if all of them have been quiet since. Otherwise
   * none. Not collective.
   */
  List<EarlierRings> earlierRings(Courier courier, int banks, @Nullable Outcome previous) {
    if (previous == null || previous.round() != since || witnesses.length < banks) {
      return List.of();
    }
    List<EarlierRings> told =
        IntStream.range(0, banks)
            .mapToObj(bank -> EarlierRings.decode(courier.receive(bank, EarlierRings.TOPIC)))
            .toList();
    return told.stream().allMatch(EarlierRings::isQuiet) ? told : List.of();
  }

  /** Whether any bank has an earlier round's labels. */
  boolean isKnown() {
    return since != Lineage.NO_ROUND;
  }

  /**
   * The solution to send in place of a fresh one. Its clusters are {@linkplain #name named} later.
   */
  Solution carryOn(Solution fresh, RoundSpec spec) {
    // Who asks for the textbook method asks for the clusters of tonight's eigenvectors.
    if (!isKnown()
        || spec.method() == Method.TEXTBOOK
        || LastingIds.isQuiet(graph, fresh, earlier, spec.k())) {
      return fresh;
    }
    Solution matched = LastingIds.match(graph, fresh, earlier, spec.k());
    return LastingIds.steady(graph, matched, earlier, spec.k(), spec.seed());
  }

  /**
   * What the final clusters are published as.
   *
   * @param ids by label
   * @param lineage by id; right at rank 0 only
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Names(int[] ids, Lineage lineage) {}

  /**
   * Names the clusters by the overlaps of the labels that the banks have refined. Without the hub's
   * outcome of the earlier round, accounts that have left the graph go unnoticed.
   */
  Names name(int[] refined, int k, int limit, @Nullable Outcome previous) {
    if (since == Lineage.NO_ROUND) {
      return new Names(IntStream.range(0, limit).toArray(), Lineage.none(limit));
    }
    Overlaps overlaps = Overlaps.count(graph, refined, earlier);
    int[] ids = LastingIds.ids(graph.team(), overlaps, k, limit);
    return new Names(
        ids, Descent.of(since, overlaps.renamed(ids), limit, id -> earlierSize(previous, id)));
  }

  private long earlierSize(@Nullable Outcome previous, int id) {
    if (previous == null || previous.round() != since || id >= previous.clusters().size()) {
      return 0;
    }
    List<Long> byBank = previous.clusters().get(id).accountsByBank();
    // Banks that have left come last. Their accounts have left the graph, as any account may.
    return IntStream.range(0, byBank.size())
        .filter(b -> b >= banks || Arrays.binarySearch(witnesses, b) >= 0)
        .mapToLong(byBank::get)
        .sum();
  }
}
