package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Appetite;
import org.crosscut.site.team.Builds;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Legacy;
import org.crosscut.site.team.Lineup;
import org.crosscut.site.team.Lineup.Candidate;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Phase;
import org.crosscut.site.team.Pulse;
import org.crosscut.site.team.Shortfall;
import org.crosscut.site.team.Supervisor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds one attempt its team, and then its spares, among the nodes on the {@link Roll}. */
final class Staffing implements Supervisor.Site {
  private static final Logger LOG = LoggerFactory.getLogger(Staffing.class);

  /** After all voters have restarted, workers need this long to greet them and be called. */
  private static final long GREETINGS_MILLIS = 5000;

  /** For nodes that the round needs, and that answer but cannot take a rank yet. */
  private static final long READY_MILLIS = 60_000;

  private static final long RECHECK_MILLIS = 100;

  private final Node node;
  private final Roll roll;
  private final long round;
  private final Needs estimate;
  private final Function<String, Phase> phases;

  private final Builds builds;
  private String build = "";
  private Needs needs;
  private int ranks;

  Staffing(Node node, Roll roll, long round, Needs needs, Function<String, Phase> phases) {
    this.phases = phases;
    this.node = node;
    this.roll = roll;
    this.round = round;
    this.estimate = needs;
    this.needs = needs;
    this.builds = new Builds(roll::buildOf);
  }

  /** That of the team which was inherited or picked. */
  String build() {
    return build;
  }

  /**
   * An earlier leader's team, if enough of it is left. It waits only for nodes that may be in one.
   */
  Optional<Legacy> inherit(int since, BooleanSupplier calledOff) throws InterruptedException {
    synchronized (roll) {
      while (true) {
        List<Legacy.Piece> pieces = roll.legacy(round, since);
        Optional<Legacy> whole = Legacy.of(pieces, estimate.hasSpeaker());
        boolean mayGrow = roll.undecided() || (!pieces.isEmpty() && roll.awaitsWorkers());
        if (whole.filter(Legacy::hasAllSeats).isPresent() || !mayGrow || calledOff.getAsBoolean()) {
          whole.ifPresent(legacy -> settleOn(legacy.seats().stream().map(Seat::node).toList()));
          return whole;
        }
        roll.wait(RECHECK_MILLIS);
      }
    }
  }

  /**
   * The nodes by rank. It waits only for nodes that are needed and may yet answer.
   *
   * @throws Refusal if the round does not fit the site
   */
  List<String> pick(BooleanSupplier calledOff) throws InterruptedException {
    synchronized (roll) {
      ranks = roll.earlierRanks(round);
      long sinceMillis = roll.nowMillis();
      while (!calledOff.getAsBoolean()) {
        if (!roll.undecided()) {
          boolean greeted = node.ageMillis() > GREETINGS_MILLIS;
          Optional<Needs> possible = worthTrying();
          needs = possible.filter(_ -> greeted).orElse(appetite().advised(estimate));
          Optional<List<String>> team = roll.distrust(round).choose(roll.prompt(), this::team);
          if (team.isPresent()) {
            settleOn(team.get());
            return team.get();
          }
          if (possible.isEmpty() && !roll.hopedFor().isEmpty() && greeted) {
            throw new Refusal(shortfall());
          }
        }
        if (roll.nowMillis() - sinceMillis > READY_MILLIS) throw new Refusal(unready());
        roll.wait(RECHECK_MILLIS);
      }
    }
    throw new Aborted("the attempt has ended");
  }

  private void settleOn(List<String> team) {
    ranks = team.size();
    build = team.stream().map(roll::buildOf).filter(known -> !known.isEmpty()).findAny().orElse("");
  }

  @Override
  public Ending outgrown(Ending loss) {
    appetite().outgrew(loss, estimate.heapBytes(ranks));
    return worthTrying().isPresent() || roll.hopedFor().isEmpty()
        ? Ending.of(Ending.Kind.ABORTED, "not enough memory: " + loss.reason())
        : Ending.of(Ending.Kind.REFUSED, shortfall());
  }

  private Optional<Needs> worthTrying() {
    return worthTrying(estimate);
  }

  private Optional<Needs> worthTrying(Needs wanted) {
    return appetite().worthTrying(wanted, some -> hopedFor(some).isPresent());
  }

  private Optional<List<String>> hopedFor(Needs some) {
    return node.lineup().team(roll.hopedFor(), some, keptRanks());
  }

  private int keptRanks() {
    return estimate.hasSpeaker() || roll.distrust(round).mayDealAnew() ? 0 : ranks;
  }

  @Override
  public Phase phaseOf(String stage) {
    return phases.apply(stage);
  }

  @Override
  public boolean hasSpeaker() {
    return estimate.hasSpeaker() && ranks > 1;
  }

  private String shortfall() {
    Needs advised = appetite().advised(estimate);
    String site = node.config().site();
    return worthTrying(estimate.with(Needs.DiskNeed.NONE))
        .flatMap(this::hopedFor)
        .map(team -> Shortfall.ofDisks(site, team, roll.hopedFor(), estimate))
        .orElseGet(() ->
            Shortfall.explain(site, node.lineup(), roll.hopedFor(), advised, roll.down())
                + appetite().evidence());
  }

  private Appetite appetite() {
    return roll.distrust(round).appetite();
  }

  @Override
  public Pulse pulse(String name) {
    return roll.pulse(name);
  }

  @Override
  public List<Supervisor.Spare> spares() {
    Lineup lineup = node.lineup();
    boolean sparesVoters = lineup.sparesVoters(ranks);
    long heapBytes = Math.max(1, needs.heapBytes(ranks));
    return lineup.spares(builds.only(build, roll.prompt()), needs, ranks).stream()
        .map(spare ->
            new Supervisor.Spare(
                spare.member().name(),
                spare.roomBytes() / heapBytes,
                spare.member().voter() && sparesVoters,
                lineup.hasClients() || spare.member().equals(lineup.self())))
        .toList();
  }

  @Override
  public boolean canDoWithout(String name) {
    return team(roll.distrust(round).trustedBut(name, roll.prompt())).isPresent();
  }

  @Override
  public void note(String event) {
    LOG.info("round {}: {}", round, event);
  }

  private String unready() {
    Optional<String> mixed = builds.describeIfMixed(roll.prompt());
    if (mixed.isPresent()) {
      return "%s has too few nodes of one build for this round (%s): finish its upgrade"
          .formatted(node.config().site(), mixed.get());
    }
    List<Member> ready = roll.prompt().stream().map(Candidate::member).toList();
    List<String> others =
        node.members().stream()
            .filter(other -> !ready.contains(other))
            .map(other -> other.name() + " " + roll.obstacleOf(other.name()))
            .toList();
    return "%s needs nodes that cannot compute now: %s"
        .formatted(node.config().site(), String.join("; ", others));
  }

  private Optional<List<String>> team(List<Candidate> available) {
    return builds.team(available, alike -> node.lineup().team(alike, needs, keptRanks()));
  }
}
