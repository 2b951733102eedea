package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the disks of one {@link Lineage} that cannot be of one {@link History}. Raft would mix
 * their entries, or let one erase what the others have acknowledged.
 *
 * @param voterCount of the site, whether they have answered or not
 */
record Forks(int voterCount, Map<String, Report> disks) {
  /** The voters whose disks a majority contradicts. */
  List<String> outvoted() {
    return disks.entrySet().stream()
        .filter(disk -> 2 * opponents(disk.getValue()) > voterCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether the other disks all agree, and no outvoted one is already voting. */
  boolean canBeSettled() {
    List<String> outvoted = outvoted();
    Map<String, Report> rest = new HashMap<>(disks);
    rest.keySet().removeAll(outvoted);
    Forks left = new Forks(voterCount, rest);
    return rest.values().stream().allMatch(disk -> left.opponents(disk) == 0)
        && outvoted.stream().allMatch(name -> Objects.requireNonNull(disks.get(name)).isWaiting());
  }

  private long opponents(Report disk) {
    return disks.values().stream()
        .filter(other ->
            disk.history().contradicts(other.history())
                || wouldErase(disk, other)
                || wouldErase(other, disk))
        .count();
  }

  /**
   * The best log may be elected, so it must hold all that is committed. And some other voter
   * elected the leader of its last entry, so not all of them can be whole and ignorant of that
   * term.
   */
  private boolean wouldErase(Report best, Report other) {
    if (best.equals(other)
        || !disks.values().stream().allMatch(each -> best.last().reaches(each.last()))) {
      return false;
    }
    long ignorant =
        disks.values().stream()
            .filter(each -> each.isWhole() && each.term() < best.last().term())
            .count();
    return best.history().lacksCommittedOf(other.history())
        || (best.isWaiting() && ignorant == voterCount - 1);
  }
}
