package org.crosscut.site.team;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.crosscut.site.team.Lineup.Candidate;

/** Tells an operator what would make a round fit a site that has no team for it. */
public final class Shortfall {
  /** The part of an engine's heap that ranks may fill. The collector needs the rest. */
  private static final double RANKS_SHARE = 0.9;

  /** What an engine holds beside its ranks. */
  private static final long OWN_BYTES = 24 << 20;

  /** Beyond any real site, so that the search for a team that fits ends. */
  private static final int MOST_RANKS = 4096;

  private static final int MOST_NAMED = 5;

  private static final String PREFIX = "not enough memory: ";
  private static final String DISK_PREFIX = "not enough disk: ";

  private Shortfall() {}

  /** Whether a refusal's reason is one of those made here. */
  public static boolean isCauseOf(String reason) {
    return reason.startsWith(PREFIX) || reason.startsWith(DISK_PREFIX);
  }

  /** What an engine with this limit on its heap can give to ranks. */
  public static long roomBytes(long heapBytes) {
    return Math.max(0, (long) ((heapBytes - OWN_BYTES) * RANKS_SHARE));
  }

  /** The inverse of {@link #roomBytes}. */
  public static long heapBytes(long roomBytes) {
    return (long) (roomBytes / RANKS_SHARE) + OWN_BYTES;
  }

  /**
   * The reason for the refusal.
   *
   * @param available not empty
   * @param down the site's nodes that do not answer
   */
  public static String explain(
      String site, Lineup lineup, Collection<Candidate> available, Needs needs, List<String> down) {
    // New workers are taken to be like the best of the present ones, or else like the best voter.
    long bestBytes =
        available.stream()
            .max(
                Comparator.<Candidate, Boolean>comparing(node -> !node.member().voter())
                    .thenComparingLong(Candidate::roomBytes))
            .orElseThrow()
            .roomBytes();
    int most = Math.min(needs.mostRanks(), MOST_RANKS);
    // But they must have room beside what even a rank of the largest team needs.
    long roomBytes = Math.max(bestBytes, Math.min(needs.heapBytes(1), 2 * needs.heapBytes(most)));
    List<Candidate> workers = available.stream().filter(node -> !node.member().voter()).toList();
    int enough =
        IntStream.rangeClosed(1, most)
            .filter(ranks -> needs.heapBytes(ranks) <= roomBytes)
            .findFirst()
            .orElse(most);
    StringBuilder reason = new StringBuilder(PREFIX + site + " needs ");
    long fit = workers.stream().filter(node -> node.roomBytes() >= needs.heapBytes(enough)).count();
    long more = Math.max(1, enough - fit);
    reason.append(
        "%d more %s with %s of heap, or "
            .formatted(more, more == 1 ? "worker" : "workers", heapFor(roomBytes)));
    int ranks = Math.min(needs.mostRanks(), lineup.ranks(available, needs.mostRanks()));
    reason.append(
        workers.size() >= ranks
            ? "%s of heap at each of %d workers".formatted(heapFor(needs.heapBytes(ranks)), ranks)
            : "%s of heap at %s"
                .formatted(
                    heapFor(needs.heapBytes(ranks)),
                    ranks == 1 ? "one node" : "each of " + ranks + " nodes"));
    if (!down.isEmpty()) {
      String named = String.join(", ", down.subList(0, Math.min(MOST_NAMED, down.size())));
      reason.append("; down: ").append(named);
      if (down.size() > MOST_NAMED) reason.append(" and " + (down.size() - MOST_NAMED) + " more");
    }
    return reason.toString();
  }

  /** The reason if this team would do, but for its disks. */
  public static String ofDisks(
      String site, List<String> team, Collection<Candidate> available, Needs needs) {
    List<String> lacks = new ArrayList<>();
    for (Candidate node : available) {
      int count = Collections.frequency(team, node.member().name());
      long bytes =
          count == 0 ? 0 : count * needs.disk().bytes(team.size(), node.roomBytes() / count);
      if (bytes > node.diskBytes()) {
        lacks.add("%s more at %s".formatted(size(bytes - node.diskBytes()), node.member().name()));
      }
    }
    return DISK_PREFIX
        + "%s has no room for the round's temporary files, by an estimate. Free %s"
            .formatted(site, String.join(", ", lacks));
  }

  /** The reason if a voter's own part of a round has outgrown so much heap. */
  public static String ofVoters(String site, String voter, long outgrownBytes, String cause) {
    return PREFIX
        + "the voters of %s need %s of heap. That is an estimate: at %s, %s"
            .formatted(site, size(Appetite.GUESS * outgrownBytes), voter, cause);
  }

  private static String heapFor(long roomBytes) {
    return size((double) heapBytes(roomBytes));
  }

  /** Rounded up, and written as a value of {@code -Xmx} would be read. */
  private static String size(double bytes) {
    double mebibytes = Math.ceil(bytes / (1 << 20));
    return mebibytes < 10_000
        ? (long) mebibytes + " MiB"
        : String.format(Locale.ROOT, "%.0f GiB", Math.ceil(mebibytes / 1024));
  }
}
