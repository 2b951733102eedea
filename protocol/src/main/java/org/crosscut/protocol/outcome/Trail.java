package org.crosscut.protocol.outcome;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.jspecify.annotations.Nullable;

/**
 * A ring candidate's past. Its id is where it was first listed, so ids need no counter and none is
 * ever used twice.
 *
 * <pre>
 * Trails = count Night{count} (night firstRank earlierRank joined left Ids Ids returnedFrom:round revision isUncertain){candidates}
 * Ids    = count (round rank){count}               absorbed, then splitFrom
 * Night  = round epochSecond:round                 0 if the time is unknown
 * </pre>
 *
 * @param earlierRank when it was last listed, or 0 if it is new
 * @param joined the accounts at all banks that it did not have then
 * @param left those that it had then and has no more
 * @param absorbed the ids of the rings that have merged into it, in this round or before
 * @param splitFrom if it is new or has parted again after a merge, the ring that it came from
 * @param returnedFrom the round that last listed it, if that is before the one that the {@link
 *     Lineage} names; else 0
 * @param revision it rises whenever its members change, or may have
 * @param isUncertain whether a bank no longer knew its earlier members, so that more may have
 *     joined and left
 */
public record Trail(
    Night first,
    int firstRank,
    int earlierRank,
    int joined,
    int left,
    List<Id> absorbed,
    @Nullable Id splitFrom,
    long returnedFrom,
    int revision,
    boolean isUncertain) {
  private static final int NIGHTS = Lineage.CONTEXTS;
  private static final int NIGHT = NIGHTS + 1;
  private static final int FIRST_RANK = NIGHT + 1;
  private static final int EARLIER_RANK = FIRST_RANK + 1;
  private static final int MOVED = EARLIER_RANK + 1;
  private static final int KIN = MOVED + 1;
  private static final int KIN_ID = KIN + 1;

  /** The first context that this class leaves to others. */
  static final int CONTEXTS = KIN_ID + 1;

  /** Where a ring was first listed. */
  public record Id(long round, int rank) {
    /** The letter keeps a spreadsheet from reading it as a date. */
    @Override
    public String toString() {
      return "R" + round + "-" + rank;
    }
  }

  /** A round, and when it was asked for. Releases before 0.3 did not note the time. */
  public record Night(long round, @Nullable Instant at) {}

  /** What has become of its members. */
  public enum Change {
    NEW,
    RETURNED,

    CHANGED,
    STEADY
  }

  /** Of a candidate that continues no earlier one. */
  public static Trail begin(Night night, int rank) {
    return new Trail(night, rank, 0, 0, 0, List.of(), null, 0, 0, false);
  }

  /** The same ring, a round later. */
  public Trail next(int rankHere, int joinedSince, int leftSince) {
    return next(rankHere, joinedSince, leftSince, false);
  }

  public Trail next(int rankHere, int joinedSince, int leftSince, boolean uncertain) {
    return new Trail(
        first,
        firstRank,
        rankHere,
        joinedSince,
        leftSince,
        absorbed,
        null,
        0,
        revision + (joinedSince + leftSince > 0 || uncertain ? 1 : 0),
        uncertain);
  }

  /** The same, as the heir of just these rings. */
  public Trail absorbing(List<Id> ended) {
    return new Trail(
        first,
        firstRank,
        earlierRank,
        joined,
        left,
        List.copyOf(ended),
        splitFrom,
        returnedFrom,
        revision,
        isUncertain);
  }

  public Trail returningFrom(long round) {
    return new Trail(
        first,
        firstRank,
        earlierRank,
        joined,
        left,
        absorbed,
        splitFrom,
        round,
        revision,
        isUncertain);
  }

  public Trail splittingFrom(Trail origin) {
    return new Trail(
        first,
        firstRank,
        earlierRank,
        joined,
        left,
        absorbed,
        origin.ownId(),
        returnedFrom,
        revision,
        isUncertain);
  }

  public Id ownId() {
    return new Id(first.round, firstRank);
  }

  public String id() {
    return ownId().toString();
  }

  /** Whether the id is its own, or that of a ring that merged into it. */
  public boolean answersTo(String id) {
    return id().equals(id) || absorbed.stream().map(Id::toString).anyMatch(id::equals);
  }

  public Change change() {
    if (earlierRank == 0) return Change.NEW;
    if (returnedFrom > 0) return Change.RETURNED;
    return joined + left > 0 || isUncertain ? Change.CHANGED : Change.STEADY;
  }

  static void write(List<Trail> trails, SymbolWriter out, int version) {
    List<Night> nights = trails.stream().map(Trail::first).distinct().toList();
    out.put(NIGHTS, nights.size());
    for (Night night : nights) {
      Outcome.putRound(out, NIGHTS, night.round);
      Outcome.putRound(out, NIGHTS, night.at == null ? 0 : Math.max(0, night.at.getEpochSecond()));
    }
    for (int place = 0; place < trails.size(); place++) {
      Trail trail = trails.get(place);
      out.put(NIGHT, nights.indexOf(trail.first));
      out.putSigned(FIRST_RANK, trail.firstRank - place - 1);
      out.put(EARLIER_RANK, trail.earlierRank);
      out.put(MOVED, trail.joined);
      out.put(MOVED, trail.left);
      writeIds(trail.absorbed, out);
      writeIds(trail.splitFrom == null ? List.of() : List.of(trail.splitFrom), out);
      Outcome.putRound(out, KIN_ID, trail.returnedFrom);
      out.put(MOVED, trail.revision);
      if (version >= Outcome.VERSION_WITH_BANK_CHANGES) out.put(KIN, trail.isUncertain ? 1 : 0);
    }
  }

  private static void writeIds(List<Id> ids, SymbolWriter out) {
    out.put(KIN, ids.size());
    for (Id id : ids) {
      Outcome.putRound(out, KIN_ID, id.round);
      out.put(KIN_ID, id.rank);
    }
  }

  private static List<Id> readIds(SymbolReader in) {
    List<Id> ids = new ArrayList<>();
    for (int left = in.getCount(KIN); left > 0; left--) {
      ids.add(new Id(Outcome.getRound(in, KIN_ID), in.get(KIN_ID)));
    }
    return List.copyOf(ids);
  }

  static List<Trail> read(SymbolReader in, int candidates, int version) {
    boolean hasKin = version >= Outcome.VERSION_WITH_KIN;
    List<Night> nights = new ArrayList<>();
    for (int left = in.getCount(NIGHTS); left > 0; left--) {
      long round = Outcome.getRound(in, NIGHTS);
      long second = Outcome.getRound(in, NIGHTS);
      nights.add(new Night(round, second == 0 ? null : Instant.ofEpochSecond(second)));
    }
    List<Trail> trails = new ArrayList<>();
    for (int rank = 1; rank <= candidates; rank++) {
      trails.add(
          new Trail(
              nights.get(in.getBelow(NIGHT, nights.size())),
              rank + in.getSigned(FIRST_RANK),
              in.get(EARLIER_RANK),
              in.get(MOVED),
              in.get(MOVED),
              hasKin ? readIds(in) : List.of(),
              hasKin ? readIds(in).stream().findFirst().orElse(null) : null,
              version >= Outcome.VERSION_WITH_UNLISTED ? Outcome.getRound(in, KIN_ID) : 0,
              version >= Outcome.VERSION_WITH_UNLISTED ? in.get(MOVED) : 0,
              version >= Outcome.VERSION_WITH_BANK_CHANGES && in.get(KIN) == 1));
    }
    return List.copyOf(trails);
  }
}
