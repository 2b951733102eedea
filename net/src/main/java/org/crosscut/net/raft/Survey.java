package org.crosscut.net.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosscut.net.raft.Report.Standing;
import org.crosscut.net.raft.Traits.Kinship;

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
 * <p>Nor does a disk count whose {@link History} most voters contradict.
 *
 * <p>A disk from before 0.4 counts only if its {@link Traits} show that it holds the site's log.
 *
 * @param reports the answers of those that count, and this voter's own
 * @param sureties that this voter has left with others, by their names: see {@link Bonds}
 * @param settled whether every election that it voted in before it started has timed out
 */
record Survey(
    String self,
    Electorate electorate,
    Map<String, Report> reports,
    Map<String, Surety> sureties,
    boolean settled,
    Order order,
    RandomGenerator random) {
  private static final String BRING_BACK =
      "acknowledged entries may be gone; bring one back, or overrule";
  private static final String SET_ASIDE = "Set its data folder aside, and start it on an empty one";
  private static final String SORT_OUT =
      "Set aside each data folder that is another site's, or was lost before a restore";
  private static final String CHOOSE =
      "If it is another site's, set its data folder aside; if not, set the others' aside and overrule";

  /** Whether an operator accepts the loss of what only absent or lost disks held. */
  enum Order {
    NONE,
    /** So lately that a silent voter may only be starting. */
    FRESH,
    RIPE
  }

  sealed interface Verdict {}

  /** Rejoin in {@code term} with its vote spent, and elect no log that ends before the floor. */
  record Admit(long term, Position floor, Lineage lineage) implements Verdict {}

  record Wait(String reason) implements Verdict {}

  /** A wait that only an operator can end, by taking a wrong disk away. */
  record Stop(String reason) implements Verdict {}

  /** The disk holds nothing that the site needs, and may be another's. Go on without its log. */
  record SetAside() implements Verdict {}

  Verdict verdict() {
    Optional<String> exclusion = electorate.exclusionOf(self);
    if (exclusion.isPresent()) return new Wait(exclusion.get());
    return siteLineage()
        .flatMap(site -> pastOf(site).flatMap(past -> verdictAmongKin(site, past)))
        .orElseGet(() ->
            new Stop(
                ("the disks of %s do not all hold the same log, or cannot show that they do, and nothing was changed. %s")
                    .formatted(
                        names(those(report -> !report.last().equals(Position.NONE))),
                        advice(SORT_OUT))));
  }

  /** Whether the reason of a verdict shows that no further answer will change it. */
  static boolean needsAnOperator(String reason) {
    return Stream.of(BRING_BACK, SET_ASIDE, SORT_OUT, CHOOSE).anyMatch(reason::endsWith);
  }

  /**
   * Whether this voter, which runs, can elect nobody as it was admitted. No log may reach its floor
   * any more. Or voters that started at once have begun different generations after it, or one has
   * gone on without a new one.
   */
  boolean showsADeadEnd() {
    Report own = reportOf(self);
    Lineage lineage = Objects.requireNonNull(own.lineage());
    if (silent().isEmpty() && those(each -> each.last().reaches(own.floor())).isEmpty())
      return true;
    Lineage parent = lineage.upTo(own.floor());
    if (!lineage.continues(parent, own.floor()) || !own.floor().reaches(own.last())) return false;
    return !those(each ->
            !each.isWaiting() && parent.equals(each.lineage()) && each.last().reaches(own.floor()))
            .isEmpty()
        || !begun(parent, own.floor(), each -> !each.isWaiting())
            .findFirst()
            .equals(Optional.of(lineage));
  }

  private String advice(String remedy) {
    List<String> silent = silent();
    return silent.isEmpty()
        ? remedy
        : "%s. Or start %s, which may settle it".formatted(remedy, names(silent));
  }

  private List<String> silent() {
    return voters().stream().filter(name -> !hasAnswered(name)).toList();
  }

  /** Empty if it cannot be told which disks are the site's. */
  private Optional<Verdict> verdictAmongKin(Lineage site, Traits past) {
    Forks forks = new Forks(voters().size(), members(site));
    if (!forks.canBeSettled()) return Optional.empty();
    List<String> outvoted = forks.outvoted();
    if (outvoted.contains(self)) return Optional.of(staysOut());
    if (!outvoted.isEmpty()) return Optional.of(withEmptyDisks(outvoted, List.of()).verdict());
    List<String> strangers = related(site, past, Kinship.OTHER);
    List<String> unknown = related(site, past, Kinship.UNKNOWN);
    Survey kin = withEmptyDisks(strangers, unknown);
    Position floor = kin.floor(site);
    if (!strangers.isEmpty() && !set().isQuorum(kin.those(each -> !isLost(each, site)))) {
      return Optional.empty();
    }
    List<String> ahead =
        unknown.stream().filter(name -> !floor.reaches(reportOf(name).last())).toList();
    if (!ahead.isEmpty()) {
      return Optional.of(
          new Stop(
              ("the disk of %s has a later log than the others, and nothing shows that it is the same site's. Nothing was changed. %s")
                  .formatted(names(ahead), advice(CHOOSE))));
    }
    if (strangers.contains(self) || !reportOf(self).belongsTo(site))
      return Optional.of(onItsOtherLog());
    if (!voters().contains(self)) {
      // A learner has no say in which log goes on, so it joins only one that does.
      List<String> leaders = kin.those(each -> each.standing() == Standing.LEADING);
      if (leaders.isEmpty()) return Optional.of(new Wait("waiting for a leader to copy from"));
      History own = reportOf(self).history();
      if (leaders.stream().anyMatch(name -> own.contradicts(reportOf(name).history())))
        return Optional.of(onItsOtherLog());
    }
    Verdict verdict = kin.verdictWithin(site, past);
    return Optional.of(
        verdict instanceof Admit && unknown.contains(self) ? new SetAside() : verdict);
  }

  /** A learner only ever copied its site's log, so it begins again if that has been restored. */
  private Verdict onItsOtherLog() {
    Report own = reportOf(self);
    boolean onlyCopied = !voters().contains(self) && own.hasNotPromoted(self);
    boolean wentOn =
        !those(each -> each.standing() == Standing.LEADING && each.wasOverruledSince(own))
            .isEmpty();
    return onlyCopied && wentOn ? new SetAside() : staysOut();
  }

  private Stop staysOut() {
    return new Stop(
        ("the disk of %s holds another site's log, or entries that the site went on without, and"
                + " nothing was changed. %s")
            .formatted(self, SET_ASIDE));
  }

  /** The disks that their lineage shows to be the site's. */
  private Map<String, Report> members(Lineage site) {
    return those(each -> each.belongsTo(site) && !each.predates()).stream()
        .collect(Collectors.toMap(name -> name, this::reportOf));
  }

  /** The site's traits. Until it has a lineage, they are those that most of the disks share. */
  private Optional<Traits> pastOf(Lineage site) {
    List<Report> old = those(Report::predates).stream().map(this::reportOf).toList();
    if (!site.equals(Lineage.NONE) || old.isEmpty()) return Optional.of(site.past());
    return old.stream()
        .sorted(Comparator.comparing(Report::last).reversed())
        .map(one ->
            old.stream()
                .map(Report::past)
                .filter(each -> each.to(one.past()) == Kinship.SAME)
                .toList())
        .filter(family -> 2 * family.size() > old.size())
        .findFirst()
        .map(Traits::union);
  }

  private List<String> related(Lineage site, Traits past, Kinship kinship) {
    return those(
        each -> each.predates() && each.belongsTo(site) && each.past().to(past) == kinship);
  }

  /** A disk that may be the site's keeps its term, in which it may have voted. */
  private Survey withEmptyDisks(List<String> strangers, List<String> unknown) {
    Map<String, Report> emptied = new HashMap<>(reports);
    strangers.forEach(name -> emptied.put(name, reportOf(name).emptied(0)));
    unknown.forEach(name -> emptied.put(name, reportOf(name).emptied(reportOf(name).term())));
    return new Survey(self, electorate, emptied, sureties, settled, order, random);
  }

  /** The end of the site's longest log. */
  private Position floor(Lineage site) {
    return reports.values().stream()
        .filter(each -> each.belongsTo(site))
        .map(Report::last)
        .max(Comparator.naturalOrder())
        .orElse(Position.NONE);
  }

  private Verdict verdictWithin(Lineage site, Traits past) {
    List<Report> members = reports.values().stream().filter(each -> each.belongsTo(site)).toList();
    long term =
        LongStream.concat(
                members.stream().mapToLong(Report::term),
                sureties.values().stream().mapToLong(Surety::term))
            .max()
            .orElse(0);
    Position floor = floor(site);
    List<String> silent = silent();
    List<String> lost = lost(site, floor);
    // One that does not count may yet stand, with this voter's forgotten vote.
    boolean heardAll = silent.isEmpty() && (electorate.unheard().isEmpty() || settled);
    boolean heardEnough = heardAll || hasLiveQuorum(site, term) || isVouchedFor(site, floor);
    // If no other voter is admitted, the disks may all be old, so an order always counts.
    boolean cold =
        silent.isEmpty()
            && voters().stream().allMatch(name -> name.equals(self) || reportOf(name).isWaiting());
    boolean doubted = cold && order != Order.NONE && !floor.equals(Position.NONE);
    boolean outdated = hasHistory() && !electorate.isLoggedIn(members);
    boolean proved = heardEnough && !set().hasAMajorityIn(lost) && !outdated && !doubted;
    // The voter that drew it has spent its order, and may have been killed since.
    boolean ordered =
        silent.isEmpty()
            && begun(site, floor, _ -> true)
                .anyMatch(each -> each.generations().getLast().overruled());
    if (!heardEnough && (silent.isEmpty() || !mayOverrule(silent, floor))) {
      return new Wait(
          "waiting to compare logs with "
              + names(silent.isEmpty() ? electorate.unheard() : silent));
    }
    if (!proved && !ordered && !mayOverrule(silent, floor)) {
      String cause =
          set().hasAMajorityIn(lost)
              ? describe(lost, site)
              : "every disk is from before the last change of the voters";
      return new Wait("%s, so %s".formatted(cause, BRING_BACK));
    }
    // On a disk that only waits it may be a backup's, in which another history has since gone on.
    Optional<Lineage> begun =
        begun(site, floor, each -> !each.isWaiting() || floor.equals(Position.NONE)).findFirst();
    if (begun.isPresent()) return new Admit(term, floor, begun.get());
    if (proved && !ordered && !site.equals(Lineage.NONE)) {
      boolean mayFork = cold && set().all().size() > 1 && members.size() == voters().size();
      return new Admit(term, floor, mayFork ? site.restarted(floor, nonces()) : site);
    }
    String source =
        those(each -> each.belongsTo(site) && each.last().equals(floor)).stream()
            .min(Comparator.naturalOrder())
            .orElseThrow();
    if (source.equals(self)) {
      return new Admit(
          term, floor, site.withPast(past).continued(floor, !proved || ordered, random));
    }
    return new Wait(
        proved
            ? "waiting for %s to begin".formatted(source)
            : "waiting for %s, which has the longest log, to be overruled too".formatted(source));
  }

  /** An order goes on from a log, and passes over no voter that runs or may be starting. */
  private boolean mayOverrule(List<String> silent, Position floor) {
    if (silent.isEmpty()) return order != Order.NONE;
    return order == Order.RIPE
        && !floor.equals(Position.NONE)
        && set().isQuorum(those(_ -> true))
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
                    || set().isQuorum(those(each -> !isLost(each, site))))
            .toList();
    return credible.size() == 1 ? Optional.of(credible.getFirst()) : Optional.empty();
  }

  /**
   * Whether whole voters that meet every majority have answered, their leader among them, if it
   * still leads. Only the leader is sure to have the entries that this voter acknowledged and that
   * are not yet committed.
   */
  private boolean hasLiveQuorum(Lineage site, long term) {
    List<String> whole = those(each -> each.belongsTo(site) && each.isWhole());
    return settled
        && set().needsOneOf(whole)
        && whole.stream()
            .map(this::reportOf)
            .anyMatch(each -> each.standing() == Standing.LEADING && each.term() == term);
  }

  /** Whether a whole voter knows all that this one has promised since the surety that it keeps. */
  private boolean isVouchedFor(Lineage site, Position floor) {
    return those(each -> each.isWhole() && site.equals(each.lineage())).stream()
        .flatMap(name -> Stream.ofNullable(sureties.get(name)))
        .anyMatch(surety -> floor.reaches(surety.last()));
  }

  /**
   * In a new site every disk is empty and none is lost. Entry 0 only records the first election.
   * Nor is one lost that was admitted empty, while another has all that it was then to copy. If
   * none has, it is lost whatever it holds by now: a repair leaves no other sign of damage.
   */
  private List<String> lost(Lineage site, Position floor) {
    boolean hasHistory = hasHistory();
    return those(each ->
        !floor.reaches(each.floor())
            || (hasHistory && isLost(each, site) && !isCatchingUp(each, site, floor)));
  }

  private boolean hasHistory() {
    return reports.values().stream()
        .anyMatch(each ->
            each.last().index() > 0
                || each.floor().index() > 0
                || each.standing() == Standing.DAMAGED);
  }

  private String describe(List<String> lost, Lineage site) {
    return lost.stream()
        .collect(
            Collectors.groupingBy(
                name ->
                    isLost(reportOf(name), site)
                        ? "the disks of %s are empty or damaged"
                        : "%s had yet to copy entries that no disk has now",
                LinkedHashMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .map(kind -> kind.getKey().formatted(names(kind.getValue())))
        .collect(Collectors.joining(", and "));
  }

  private static boolean isCatchingUp(Report report, Lineage site, Position floor) {
    Lineage own = report.lineage();
    return report.standing() != Standing.DAMAGED
        && !report.floor().equals(Position.NONE)
        && floor.reaches(report.floor())
        && own != null
        && !own.generations().isEmpty()
        && (own.equals(site) || own.continues(site, floor));
  }

  /** A disk from before 0.4 cannot vouch for a lineage, which may be any upgraded site's. */
  private static boolean isLost(Report report, Lineage site) {
    return report.standing() == Standing.DAMAGED
        || report.last().equals(Position.NONE)
        || !report.belongsTo(site)
        || (report.lineage() != null
            && report.lineage().generations().isEmpty()
            && !site.equals(Lineage.NONE));
  }

  private List<Long> nonces() {
    return voters().stream().sorted().map(name -> reportOf(name).nonce()).toList();
  }

  private Report reportOf(String name) {
    return Objects.requireNonNull(reports.get(name));
  }

  private boolean hasAnswered(String name) {
    return reports.getOrDefault(name, Report.LOADING).standing() != Standing.LOADING;
  }

  /** The voters that have answered with such a report. */
  private List<String> those(Predicate<Report> test) {
    return voters().stream()
        .filter(name -> hasAnswered(name) && test.test(reports.get(name)))
        .toList();
  }

  /** The generations that go on from the floor and have no entry yet, the longest log's first. */
  private Stream<Lineage> begun(Lineage site, Position floor, Predicate<Report> holder) {
    return those(holder).stream()
        .sorted()
        .map(this::reportOf)
        .sorted(Comparator.comparing(Report::last).reversed())
        .flatMap(each -> Stream.ofNullable(each.lineage()))
        .filter(each -> each.continues(site, floor));
  }

  private VoterSet set() {
    return electorate.current();
  }

  private List<String> voters() {
    return set().counted();
  }

  private static String names(List<String> voters) {
    return String.join(", ", voters);
  }
}
