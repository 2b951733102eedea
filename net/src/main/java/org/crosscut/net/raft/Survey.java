package org.crosscut.net.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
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
 * <p>A disk of another {@link Lineage} counts as an empty one, and its voter stays out. A log is
 * founded only once all voters have answered, and an overrule only continues one. Either way the
 * voter with the longest log draws the new generation, and the others take it from its report.
 *
 * @param voters the names of all voters
 * @param reports the answers so far, this voter's own included
 * @param settled whether every election that it voted in before it started has timed out
 */
record Survey(
    String self, List<String> voters, Map<String, Report> reports, boolean settled, Order order) {
  /** Whether an operator accepts the loss of what only absent or lost disks held. */
  enum Order {
    NONE,
    /** So lately that a silent voter may only be starting. */
    FRESH,
    RIPE
  }

  sealed interface Verdict {}

  /** Rejoin in {@code term} with its vote spent, and elect no log that ends before the floor. */
  record Admit(long term, TermIndex floor, Lineage lineage) implements Verdict {}

  record Wait(String reason) implements Verdict {}

  /** A wait that only an operator can end, by taking a wrong disk away. */
  record Stop(String reason) implements Verdict {}

  Verdict verdict() {
    Optional<Lineage> site = siteLineage();
    if (site.isEmpty()) {
      return new Stop(
          ("the disks of %s do not all hold the same log, and nothing was changed. Set aside each"
                  + " data folder that is another site's, or was lost before an overrule")
              .formatted(names(those(report -> !report.last().equals(Positions.NONE)))));
    }
    if (!Objects.requireNonNull(reports.get(self)).belongsTo(site.get())) {
      return new Stop(
          ("the disk of %s holds another site's log, or entries that an overrule gave up, and"
                  + " nothing was changed. Set its data folder aside, and start it on an empty one")
              .formatted(self));
    }
    return verdictWithin(site.get());
  }

  private Verdict verdictWithin(Lineage site) {
    List<Report> members = reports.values().stream().filter(each -> each.belongsTo(site)).toList();
    long term = members.stream().mapToLong(Report::term).max().orElse(0);
    TermIndex floor =
        members.stream().map(Report::last).max(Comparator.naturalOrder()).orElseThrow();
    List<String> silent = voters.stream().filter(name -> !hasAnswered(name)).toList();
    List<String> lost = lost(site);
    boolean heardEnough = silent.isEmpty() || hasLiveQuorum(members, term);
    // A site's only voter has nobody to show it an old disk, so there an order always counts.
    boolean doubted = voters.size() == 1 && order != Order.NONE && !floor.equals(Positions.NONE);
    boolean proved = heardEnough && lost.size() < majority() && !doubted;
    if (!proved && !mayOverrule(silent, floor)) {
      return new Wait(
          heardEnough
              ? "the disks of %s are empty or damaged, so acknowledged entries may be gone; bring one back, or overrule"
                  .formatted(names(lost))
              : "waiting to compare logs with " + names(silent));
    }
    Optional<Lineage> begun =
        lineages()
            .filter(each -> each.continues(site, floor))
            .min(Comparator.comparing(Lineage::lastId));
    if (begun.isPresent()) return new Admit(term, floor, begun.get());
    if (proved && !site.equals(Lineage.NONE)) return new Admit(term, floor, site);
    String source =
        those(each -> each.belongsTo(site) && each.last().equals(floor)).stream()
            .min(Comparator.naturalOrder())
            .orElseThrow();
    if (source.equals(self)) return new Admit(term, floor, site.continued(floor, !proved));
    return new Wait(
        proved
            ? "waiting for %s to begin".formatted(source)
            : "waiting for %s, which has the longest log, to be overruled too".formatted(source));
  }

  /** An order goes on from a log, and passes over no voter that runs or may be starting. */
  private boolean mayOverrule(List<String> silent, TermIndex floor) {
    if (silent.isEmpty()) return order != Order.NONE;
    return order == Order.RIPE
        && !floor.equals(Positions.NONE)
        && voters.size() - silent.size() >= majority()
        && silent.stream().noneMatch(reports::containsKey);
  }

  /** The newest lineage that has entries. Where disks disagree, it must be a majority's. */
  private Optional<Lineage> siteLineage() {
    List<Lineage> held =
        Stream.concat(
                Stream.of(Lineage.NONE),
                reports.values().stream()
                    .flatMap(each ->
                        Stream.ofNullable(each.lineage()).map(own -> own.upTo(each.last()))))
            .distinct()
            .toList();
    List<Lineage> credible =
        held.stream()
            .filter(site -> held.stream().noneMatch(other -> other.descendsFrom(site)))
            .filter(site ->
                those(each -> !each.belongsTo(site)).isEmpty()
                    || those(each -> !isLost(each, site)).size() >= majority())
            .toList();
    return credible.size() == 1 ? Optional.of(credible.getFirst()) : Optional.empty();
  }

  /**
   * Whether whole voters that meet every majority have answered, their leader among them. Only the
   * leader is sure to have the entries that this voter acknowledged and that are not yet committed.
   */
  private boolean hasLiveQuorum(Collection<Report> members, long term) {
    List<Report> whole =
        members.stream()
            .filter(
                each -> each.standing() == Standing.WHOLE || each.standing() == Standing.LEADING)
            .toList();
    return settled
        && whole.size() > voters.size() - majority()
        && whole.stream()
            .anyMatch(each -> each.standing() == Standing.LEADING && each.term() == term);
  }

  /**
   * In a new site every disk is empty and none is lost. Entry 0 only records the first election.
   */
  private List<String> lost(Lineage site) {
    boolean hasHistory =
        reports.values().stream()
            .anyMatch(each -> each.last().getIndex() > 0 || each.standing() == Standing.DAMAGED);
    return those(each -> hasHistory && isLost(each, site));
  }

  /** A disk from before 0.4 cannot vouch for a lineage, which may be any upgraded site's. */
  private static boolean isLost(Report report, Lineage site) {
    return report.standing() == Standing.DAMAGED
        || report.last().equals(Positions.NONE)
        || !report.belongsTo(site)
        || (Lineage.NONE.equals(report.lineage()) && !site.equals(Lineage.NONE));
  }

  private boolean hasAnswered(String name) {
    return reports.getOrDefault(name, Report.LOADING).standing() != Standing.LOADING;
  }

  /** The voters that have answered with such a report. */
  private List<String> those(Predicate<Report> test) {
    return voters.stream()
        .filter(name -> hasAnswered(name) && test.test(reports.get(name)))
        .toList();
  }

  private Stream<Lineage> lineages() {
    return reports.values().stream().flatMap(each -> Stream.ofNullable(each.lineage()));
  }

  private int majority() {
    return voters.size() / 2 + 1;
  }

  private static String names(List<String> voters) {
    return String.join(", ", voters);
  }
}
