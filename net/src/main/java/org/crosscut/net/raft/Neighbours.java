package org.crosscut.net.raft;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Pulse;
import org.crosscut.net.raft.Message.Pulsed;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a voter knows of the others, whoever leads: who is gone, who could take over, and what keeps
 * each from electing a leader. It also enters and ends this voter's {@link Bonds bond}.
 */
final class Neighbours {
  private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

  private static final class Neighbour {
    private final String name;
    private @Nullable Pulsed said;
    private long token;
    private boolean keepsSurety;
    private boolean calling;
    private long dueNanos;

    /** When it last showed that it may take part. */
    private long presentNanos;

    /** Whether it is known to have to ask this voter before it takes part again. */
    private boolean restarting;

    Neighbour(String name, long nowNanos) {
      this.name = name;
      dueNanos = nowNanos;
      presentNanos = nowNanos;
    }
  }

  private final LogConfig config;
  private final Host host;
  private final Bonds bonds;
  private final Voter self;
  private final Map<String, Neighbour> all = new LinkedHashMap<>();
  private Optional<Bonds.Bond> seatedUnder = Optional.empty();

  Neighbours(LogConfig config, Host host, Bonds bonds, Voter self) {
    this.config = config;
    this.host = host;
    this.bonds = bonds;
    this.self = self;
  }

  /** A partner stays until it has ended the bond. */
  void seat(VoterSet voters) {
    List<String> names = new ArrayList<>(voters.allBut(config.self()));
    bonds.own().ifPresent(bond -> names.add(bond.partner()));
    all.keySet().retainAll(names);
    names.forEach(name -> all.computeIfAbsent(name, _ -> new Neighbour(name, host.nanos())));
    seatedUnder = bonds.own();
  }

  /** Those that could take over the lead. */
  Set<String> fit() {
    return all.values().stream()
        .filter(each -> each.said != null && each.said.fit())
        .map(each -> each.name)
        .collect(Collectors.toSet());
  }

  /** What keeps that voter from helping to elect a leader, as last heard, or nothing. */
  String obstacleOf(String voter) {
    Pulsed said = Objects.requireNonNull(all.get(voter)).said;
    return said == null ? voter + " does not answer" : said.obstacle();
  }

  boolean answers(String voter) {
    Neighbour neighbour = all.get(voter);
    return neighbour != null && neighbour.said != null;
  }

  boolean keepsSurety(String voter) {
    Neighbour neighbour = all.get(voter);
    return neighbour != null && neighbour.keepsSurety;
  }

  void tick() {
    if (!self.voters().isTrio()) bonds.leave();
    if (!seatedUnder.equals(bonds.own())) seat(self.voters());
    all.values().forEach(this::pulseIfDue);
  }

  /** That voter takes part, or asks to. A stranger that takes part has been added meanwhile. */
  void notePresent(String voter, boolean takesPart) {
    Neighbour neighbour = all.get(voter);
    if (neighbour != null) {
      neighbour.presentNanos = host.nanos();
      neighbour.restarting = false;
    }
    if (!bonds.shuns(voter) || (neighbour == null && !takesPart)) return;
    Bonds.Bond bond = bonds.own().orElseThrow();
    bonds.leave();
    if (!bond.leaving()) hasten(bond.partner());
  }

  private void pulseIfDue(Neighbour neighbour) {
    long sentNanos = host.nanos();
    if (neighbour.calling || sentNanos - neighbour.dueNanos < 0) return;
    neighbour.calling = true;
    neighbour.dueNanos = sentNanos + config.pulse(self.voters()).toNanos();
    Optional<Bonds.Bond> bond = bonds.own();
    Pulse pulse =
        new Pulse(
            self.promises().isPresent(),
            bonds.suretyFor(neighbour.name),
            neighbour.token,
            self.news());
    host.call(
        neighbour.name,
        pulse,
        config.electionTimeout(),
        reply -> {
          if (all.get(neighbour.name) != neighbour) return;
          neighbour.calling = false;
          neighbour.said = reply instanceof Pulsed pulsed ? pulsed : null;
          neighbour.keepsSurety =
              pulse.surety() != null
                  && reply instanceof Pulsed pulsed
                  && pulsed.token() == pulse.token();
          if (reply instanceof Pulsed pulsed) {
            if (pulse.admitted()) bond.ifPresent(sent -> bonds.onAnswered(neighbour.name, sent));
            if (pulse.surety() != null && !neighbour.keepsSurety) neighbour.dueNanos = sentNanos;
            neighbour.token = pulsed.token();
            self.hearOf(pulsed.voters());
          }
          judge(neighbour, reply, sentNanos);
          pulseIfDue(neighbour);
        });
  }

  private void judge(Neighbour neighbour, Message reply, long sentNanos) {
    if (self.isLearner(neighbour.name)) return;
    if (reply instanceof Pulsed pulsed && !pulsed.loading()) {
      notePresent(neighbour.name, false);
    } else if (sentNanos - neighbour.presentNanos > 0) {
      neighbour.restarting |=
          reply instanceof Pulsed || (reply instanceof Failed failed && failed.gone());
    }
    bindIfOneIsGone();
  }

  /** Five voters outlast a restart beside a dead one as they are. */
  private void bindIfOneIsGone() {
    List<Neighbour> voters =
        all.values().stream().filter(each -> !self.isLearner(each.name)).toList();
    if (!self.voters().isTrio() || voters.size() != 2 || bonds.own().isPresent()) return;
    List<Neighbour> left = voters.stream().filter(each -> !isGone(each)).toList();
    if (left.size() != 1 || left.getFirst().said == null) return;
    String partner = left.getFirst().name;
    self.promises()
        .ifPresent(surety -> {
          LOG.info(
              "{} goes on with {} alone, until the third voter is back", config.self(), partner);
          bonds.bind(partner, surety);
          hasten(partner);
        });
  }

  private boolean isGone(Neighbour neighbour) {
    return neighbour.restarting
        || (neighbour.said == null
            && host.nanos() - neighbour.presentNanos > config.goneAfter().toNanos());
  }

  private void hasten(String voter) {
    Neighbour neighbour = all.get(voter);
    if (neighbour == null) return;
    neighbour.dueNanos = host.nanos();
    pulseIfDue(neighbour);
  }
}
