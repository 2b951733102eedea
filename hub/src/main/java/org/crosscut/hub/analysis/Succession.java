package org.crosscut.hub.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Spread;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.RingOverlaps;
import org.jspecify.annotations.Nullable;

/**
 * Says which known ring each of tonight's candidates continues, from the banks' counts alone. A
 * known ring is one that the last round listed, or remembered as unlisted. Two are kin if they
 * share half of the smaller one's accounts, and may be the same ring if that is also a quarter of
 * the larger one's: a town is not the ring that has dissolved in it. The pairs that are most alike
 * go first, so the larger part of a ring that splits keeps its id, and a part that had its own gets
 * that back. A pair that is passed over is a merge or a split, and is noted as one.
 *
 * <p>Only a ring's <em>witnesses</em> count: the banks that still know its members. One that was
 * restored does if the ring has the same revision as in its older outcome. Any other is taken to
 * have kept as many members as it could, and the trail is marked as uncertain.
 */
public final class Succession {
  /** So many lists' worth of unlisted rings are remembered. Every site gets them in each round. */
  private static final int LISTS_REMEMBERED = 2;

  /** Neither listing of one ring has more than so many times the accounts that are in both. */
  private static final int MOST_GROWTH = 4;

  private static final int NONE = -1;

  private final List<? extends Spread> now;

  /** Whether an account may be in several of one round's, as in flows. */
  private final boolean overlap;

  private final long since;
  private final List<Listing> known;

  /** By bank, the places of the known rings of which it is a witness. */
  private final List<BitSet> witnessed = new ArrayList<>();

  /** The accounts in both, at the witnesses. */
  private final Map<Pair, Integer> shared = new HashMap<>();

  private final List<Trail> trails = new ArrayList<>();

  /** By known ring, the place of the candidate that continues it, or that it has merged into. */
  private final int[] successor;

  private final BitSet continued = new BitSet();

  /** By known ring that has merged, its accounts that did not go along. */
  private final int[] lost;

  /**
   * The trails of tonight's candidates, and the rings to remember beside them.
   *
   * @param turned as {@link org.crosscut.protocol.outcome.BankChanges#turned}
   */
  public record Rings(List<Trail> trails, List<Listing> unlisted, List<List<Integer>> turned) {}

  /** A place in each list. */
  private record Pair(int now, int before) {}

  /**
   * The same, with the accounts in both, and their share of those in either.
   *
   * @param engulfs whether they are but a small part of the candidate
   * @param isSplinter whether they are but a small part of the known ring
   * @param isGuess whether some of them are at a bank that is no witness
   */
  private record Match(
      int now,
      int before,
      int kept,
      double likeness,
      boolean engulfs,
      boolean isSplinter,
      boolean isGuess) {}

  private Succession(
      Trail.Night tonight,
      List<? extends Spread> now,
      @Nullable Outcome earlier,
      Function<Outcome, List<Listing>> knownOf,
      boolean overlap) {
    this.overlap = overlap;
    this.now = now;
    this.since = earlier == null ? 0 : earlier.round();
    this.known = earlier == null ? List.of() : knownOf.apply(earlier);
    this.successor = new int[known.size()];
    this.lost = known.stream().mapToInt(Listing::lost).toArray();
    Arrays.fill(successor, NONE);
    IntStream.rangeClosed(1, now.size()).forEach(rank -> trails.add(Trail.begin(tonight, rank)));
  }

  /**
   * All candidates are new if there is no earlier outcome.
   *
   * @param accounts those of the graph
   */
  public static Rings of(
      Trail.Night tonight,
      List<Candidate> now,
      @Nullable Outcome earlier,
      List<RingOverlaps> byBank,
      long accounts) {
    return new Succession(tonight, now, earlier, Outcome::known, false)
        .run(tonight, place -> now.get(place).group(), byBank, Shortlist.places(accounts));
  }

  /**
   * The same for flows, which the banks name by their places. A round lists up to {@code places}.
   */
  public static Rings ofFlows(
      Trail.Night tonight,
      List<Flow> now,
      @Nullable Outcome earlier,
      List<RingOverlaps> byBank,
      int places) {
    return new Succession(tonight, now, earlier, last -> last.flows().known(last.round()), true)
        .run(tonight, place -> place, byBank, places);
  }

  private Rings run(
      Trail.Night tonight, IntUnaryOperator groupAt, List<RingOverlaps> byBank, int places) {
    carryOver(matches(byBank, groupAt));
    noteHeirs();
    return new Rings(trails, unlisted(tonight.round(), places), turned(byBank.size()));
  }

  private List<List<Integer>> turned(int banks) {
    List<List<Integer>> turned = new ArrayList<>(Collections.nCopies(now.size(), List.of()));
    for (int before : continued.stream().toArray()) {
      List<Long> is = now.get(successor[before]).accountsByBank();
      turned.set(
          successor[before],
          IntStream.range(0, banks)
              .filter(bank -> (is.get(bank) > 0) != (known.get(before).accountsAt(bank) > 0))
              .boxed()
              .toList());
    }
    return turned;
  }

  /** The most alike first, and of equals those with the ring that was listed last. */
  private List<Match> matches(List<RingOverlaps> byBank, IntUnaryOperator groupAt) {
    Map<Integer, Integer> placeNow = new HashMap<>();
    IntStream.range(0, now.size()).forEach(place -> placeNow.put(groupAt.applyAsInt(place), place));

    for (RingOverlaps told : byBank) {
      Map<Integer, Integer> placeBefore = witnessedBy(told);
      BitSet rings = new BitSet();
      placeBefore.values().forEach(rings::set);
      witnessed.add(rings);
      for (RingOverlaps.Cell cell : told.cells()) {
        Integer place = placeNow.get(cell.group());
        Integer before = placeBefore.get(cell.other());
        if (place != null && before != null) {
          shared.merge(new Pair(place, before), cell.accounts(), Integer::sum);
        }
      }
    }
    List<Match> matches = new ArrayList<>();
    shared.forEach((pair, accounts) -> addIfAlike(pair.now, pair.before, accounts, matches));
    matches.sort(
        Comparator.comparingDouble((Match match) -> -match.likeness)
            .thenComparingLong(match -> -known.get(match.before).round())
            .thenComparingInt(Match::now)
            .thenComparingInt(Match::before));
    return matches;
  }

  /** The places of the known rings whose members a bank knows, by their places at that bank. */
  private Map<Integer, Integer> witnessedBy(RingOverlaps told) {
    Map<Integer, Integer> places = new HashMap<>();
    if (told.since() == since) {
      IntStream.range(0, known.size()).forEach(place -> places.put(place, place));
      Arrays.stream(told.forgotten()).forEach(places::remove);
      return places;
    }
    Map<Trail.Id, RingOverlaps.Name> names = new HashMap<>();
    told.names()
        .forEach(name -> names.put(new Trail.Id(name.firstRound(), name.firstRank()), name));
    for (int before = 0; before < known.size(); before++) {
      Trail trail = known.get(before).trail();
      RingOverlaps.Name name = names.get(trail.ownId());
      if (name != null && name.revision() == trail.revision()) places.put(name.place(), before);
    }
    return places;
  }

  private void addIfAlike(int place, int before, int both, List<Match> matches) {
    int is = 0;
    int was = 0;
    int unwitnessed = 0;
    for (int bank = 0; bank < witnessed.size(); bank++) {
      int isHere = Math.toIntExact(now.get(place).accountsByBank().get(bank));
      int wasHere = known.get(before).accountsAt(bank);
      if (witnessed.get(bank).get(before)) {
        is += isHere;
        was += wasHere;
      } else {
        unwitnessed += Math.min(isHere, wasHere);
      }
    }
    if (2 * both >= Math.min(is, was)) {
      int kept = both + unwitnessed;
      boolean engulfs = now.get(place).accounts() > (long) MOST_GROWTH * kept;
      boolean isSplinter = known.get(before).accounts() > (long) MOST_GROWTH * kept;
      double likeness = (double) both / (is + was - both);
      matches.add(new Match(place, before, kept, likeness, engulfs, isSplinter, unwitnessed > 0));
    }
  }

  private void carryOver(List<Match> matches) {
    List<Match> passedOver = new ArrayList<>();
    for (Match match : matches) {
      boolean isTaken = continued.get(match.before) || trails.get(match.now).earlierRank() > 0;
      if (isTaken || match.engulfs || match.isSplinter) {
        passedOver.add(match);
        continue;
      }
      Listing was = known.get(match.before);
      continued.set(match.before);
      successor[match.before] = match.now;
      int joined = (int) now.get(match.now).accounts() - match.kept;
      Trail next =
          was.trail().next(was.rank(), joined, (int) was.accounts() - match.kept, match.isGuess);
      trails.set(match.now, was.round() == since ? next : next.returningFrom(was.round()));
    }
    for (Match match : passedOver) {
      Trail trail = trails.get(match.now);
      Listing was = known.get(match.before);
      if (successor[match.before] == NONE && !match.isSplinter && hasTakenIn(match)) {
        successor[match.before] = match.now;
        lost[match.before] = (int) was.accounts() - match.kept;
      } else if (trail.splitFrom() == null && (trail.earlierRank() == 0 || partsFrom(trail, was))) {
        trails.set(match.now, trail.splittingFrom(was.trail()));
      }
    }
  }

  /** Whether it is listed by itself again, after a night as a part of the other. */
  private boolean partsFrom(Trail trail, Listing was) {
    return was.round() == since && was.trail().absorbed().contains(trail.ownId());
  }

  /** Flows that have shared some accounts all along do not merge when one of them drops out. */
  private boolean hasTakenIn(Match match) {
    Trail heir = trails.get(match.now);
    return !overlap
        || heir.earlierRank() == 0
        || heir.joined() >= match.kept
        || known.get(match.before).accounts() == match.kept;
  }

  /**
   * An id leads to one candidate: its own, the one that has its members, or the one that its heir
   * has become.
   */
  private void noteHeirs() {
    int[] followed = IntStream.range(0, known.size()).filter(at -> successor[at] != NONE).toArray();
    Map<Trail.Id, Integer> heirs = new LinkedHashMap<>();
    for (int before : followed) {
      known.get(before).trail().absorbed().forEach(id -> heirs.put(id, successor[before]));
    }
    for (int before = 0; before < known.size(); before++) {
      Listing ring = known.get(before);
      Integer heir = heirs.remove(ring.trail().ownId());
      if (continued.get(before)) continue;
      if (successor[before] != NONE) {
        heir = successor[before];
      } else if (heir != null) {
        lost[before] = (int) ring.accounts() - shared.getOrDefault(new Pair(heir, before), 0);
      }
      if (heir != null) heirs.put(ring.trail().ownId(), heir);
    }
    List<List<Trail.Id>> absorbed =
        now.stream().<List<Trail.Id>>map(_ -> new ArrayList<>()).toList();
    heirs.forEach((id, place) -> absorbed.get(place).add(id));
    for (int place = 0; place < trails.size(); place++) {
      trails.set(place, trails.get(place).absorbing(absorbed.get(place)));
    }
  }

  /**
   * All that the last round listed stay. Of the others, those go first whose last rank times the
   * rounds that they have missed is highest, since weak candidates come and go every night.
   */
  private List<Listing> unlisted(long round, int places) {
    int most = LISTS_REMEMBERED * places;
    return IntStream.range(0, known.size())
        .filter(before -> !continued.get(before))
        .mapToObj(before -> known.get(before).losing(lost[before]))
        .filter(ring -> ring.round() == since || round - ring.round() <= Listing.MOST_MISSED_ROUNDS)
        .sorted(
            Comparator.comparingLong(
                ring -> ring.round() == since ? 0 : ring.rank() * (round - ring.round())))
        .limit(most)
        .sorted(
            Comparator.comparingLong((Listing ring) -> -ring.round())
                .thenComparingInt(Listing::rank))
        .toList();
  }
}
