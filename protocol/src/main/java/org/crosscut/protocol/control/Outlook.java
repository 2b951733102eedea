package org.crosscut.protocol.control;

import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosscut.protocol.control.HubState.Current;
import org.jspecify.annotations.Nullable;

/**
 * How the sites stand, as the publishing hub's leader hears it. Nothing is decided by it.
 *
 * @param round the one that is running, or 0
 * @param sites by number, this hub included
 * @param spareBytes of the round's bound, beyond all that is sent, queued or kept. It is absent
 *     once the round is committed, since banks then stop counting their vertices.
 */
public record Outlook(long round, SortedMap<Integer, Site> sites, @Nullable Long spareBytes) {
  public static final String DONE = "done";

  /** A bank's kernel may hold seconds' worth of what the bank takes for sent. */
  private static final long FLOWING_MILLIS = 500;

  /**
   * One site.
   *
   * @param stage empty between rounds
   * @param awaited whether the round waits for it: it computes, sends or is silent
   * @param silentMillis if its heartbeat is overdue, or else 0
   * @param level its own, or 0 if it has yet to be heard
   */
  public record Site(String stage, boolean awaited, long silentMillis, int level) {}

  /** The hub counts as awaited only once no bank is, since it merges uploads as they come. */
  static Outlook of(
      HubState state,
      Circle circle,
      Banks banks,
      Pace pace,
      int hub,
      Site own,
      long roomBytes,
      long nowMillis) {
    Current round = state.current();
    long id = round == null ? 0 : round.spec().round();
    SortedMap<Integer, Site> sites = new TreeMap<>();
    long spareBytes = roomBytes;
    for (int bank : circle.banks()) {
      Optional<Report> report = banks.report(bank);
      long silentMillis = Hearing.unusual(banks.silentMillis(bank, nowMillis), pace.isSparing());
      Optional<Report> joined = report.filter(told -> told.attempt().round() == id);
      String stage = id == 0 ? "" : joined.map(told -> stage(told, state)).orElse("cutting");
      boolean working = !stage.equals(DONE) && !joined.map(Outlook::waits).orElse(false);
      long unsentBytes = joined.map(told -> unsentBytes(told, bank)).orElse(0L);
      boolean sending =
          state.open().isPresent()
              && (unsentBytes > 0 || banks.millisSinceData(bank) < FLOWING_MILLIS);
      spareBytes -= unsentBytes;
      sites.put(
          bank,
          new Site(
              stage,
              id != 0 && (working || sending || silentMillis > 0),
              silentMillis,
              report.map(told -> told.stance().level()).orElse(0)));
    }
    boolean last = id != 0 && sites.values().stream().noneMatch(Site::awaited);
    sites.put(hub, new Site(own.stage, last, 0, own.level));
    return new Outlook(id, sites, state.open().isPresent() ? Math.max(0, spareBytes) : null);
  }

  private static String stage(Report report, HubState state) {
    Standing standing = report.standing();
    if (state.open().isEmpty()) {
      return report.served().round() == report.attempt().round() ? DONE : "publishing";
    }
    return switch (standing.phase()) {
      case WORKING -> standing.detail().isEmpty() ? "logging" : standing.detail();
      case PREPARED, CLOSED -> DONE;
      case LOST -> "starting again";
      case REFUSED -> "refusing";
    };
  }

  /** A stage that is named for work "at hub" is a wait, whatever runs beside it. */
  private static boolean waits(Report report) {
    Standing standing = report.standing();
    return standing.phase() == Standing.Phase.WORKING
        && (report.idle() != null
            || standing.basis().starved()
            || standing.detail().endsWith(" at hub"));
  }

  private static long unsentBytes(Report report, int bank) {
    Tally.Count count = report.count();
    return count == null ? 0 : Math.max(0, report.wantedBytes() - count.traffic().sentBy(bank));
  }
}
