package org.crosscut.net.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.crosscut.net.raft.Report.Standing;

/**
 * Decides when a voter that has just started may rejoin. An old copy of a disk looks exactly like
 * the current one, so no start trusts its disk. The voter instead hears from enough others that one
 * of them was in every majority that it may have been in. Their highest term and longest log then
 * bound every promise that it may have forgotten. This follows the recovery protocol of Viewstamped
 * Replication, with one addition for when all voters restart at once: hearing from all will do.
 *
 * @param voters the names of all voters
 * @param reports the answers so far, this voter's own included
 * @param settled whether every election that it voted in before it started has timed out
 * @param overruled whether an operator accepts the loss of what only absent or lost disks held
 */
record Survey(
    List<String> voters, Map<String, Report> reports, boolean settled, boolean overruled) {
  sealed interface Verdict {}

  /** Rejoin in {@code term} with its vote spent, and elect no log that ends before the floor. */
  record Admit(long term, TermIndex floor) implements Verdict {}

  record Wait(String reason) implements Verdict {}

  Verdict verdict() {
    Collection<Report> all = reports.values();
    long term = all.stream().mapToLong(Report::term).max().orElse(0);
    int majority = voters.size() / 2 + 1;
    boolean heardEnough =
        reports.size() == voters.size()
            || (overruled ? reports.size() >= majority : hasLiveQuorum(term, majority));
    if (!heardEnough) {
      List<String> silent = voters.stream().filter(name -> !reports.containsKey(name)).toList();
      return new Wait("waiting to compare logs with " + String.join(", ", silent));
    }
    List<String> lost = lost();
    if (lost.size() >= majority && !overruled) {
      return new Wait(
          "the disks of %s are empty or damaged, so acknowledged entries may be gone; bring one back, or overrule"
              .formatted(String.join(", ", lost)));
    }
    Stream<TermIndex> ends = all.stream().map(Report::last);
    return new Admit(term, ends.max(Comparator.naturalOrder()).orElse(Positions.NONE));
  }

  /**
   * Whether whole voters that meet every majority have answered, their leader among them. Only the
   * leader is sure to have the entries that this voter acknowledged and that are not yet committed.
   */
  private boolean hasLiveQuorum(long term, int majority) {
    List<Report> whole =
        reports.values().stream()
            .filter(
                each -> each.standing() == Standing.WHOLE || each.standing() == Standing.LEADING)
            .toList();
    return settled
        && whole.size() > voters.size() - majority
        && whole.stream()
            .anyMatch(each -> each.standing() == Standing.LEADING && each.term() == term);
  }

  /**
   * In a new site every disk is empty and none is lost. Entry 0 only records the first election.
   */
  private List<String> lost() {
    boolean hasHistory =
        reports.values().stream()
            .anyMatch(each -> each.last().getIndex() > 0 || each.standing() == Standing.DAMAGED);
    return voters.stream().filter(name -> hasHistory && isLost(name)).toList();
  }

  private boolean isLost(String name) {
    Report report = reports.get(name);
    return report != null
        && (report.standing() == Standing.DAMAGED || report.last().equals(Positions.NONE));
  }
}
