package org.crosscut.hub.timeline;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.crosscut.base.Levels;
import org.crosscut.hub.timeline.Timelines.View;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Outlook;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Onlooker;
import org.crosscut.site.node.Voter;
import org.crosscut.site.timeline.Gatherer;
import org.jspecify.annotations.Nullable;

/** Writes the newest round's chronicle: what the leader sees, and the sheets as they come. */
final class Lookout implements Onlooker {
  /** By then a bank has heard of a refusal, and made its last sheet. */
  private static final long WINDING_UP_MILLIS = 600;

  /** Until then, bytes might be taken for the round's. */
  private static final long QUIET_MILLIS = 30_000;

  private final Voter<HubState, ?, ?> voter;
  private final Archive archive;
  private final Canvass canvass = new Canvass();
  private @Nullable Request request;
  private @Nullable Outlook seen;

  Lookout(Voter<HubState, ?, ?> voter, Archive archive) {
    this.voter = voter;
    this.archive = archive;
  }

  @Override
  public synchronized void see(Outlook outlook) {
    seen = outlook;
    HubState state = voter.state();
    Request newest = follow(state);
    boolean running = newest != null && newest.round() == outlook.round();
    if (newest != null && running) {
      note(newest, known -> known.with(known.watch().after(outlook, newest.ageMillis())));
    }
    if (state.open().isPresent() || !voter.level().allows(Levels.FOURTH)) return;
    if (newest != null && running) noteTransfers(newest, state);
    outlook
        .sites()
        .forEach((bank, site) -> {
          if (!HubSite.isHub(bank)
              && site.level() >= Levels.FOURTH
              && site.silentMillis() == 0
              && voter.gateway().reachable(bank)) {
            question(bank, newest, state.current() != null)
                .ifPresent(ask -> voter.gateway().signal(bank, Json.write(ask)));
          }
        });
  }

  private Optional<Signal.AskTimes> question(int bank, @Nullable Request newest, boolean running) {
    long nowMillis = Node.monotonicMillis();
    if (newest == null) return canvass.probe(bank, nowMillis);
    Chronicle known = archive.get(newest.round(), newest.at());
    long overMillis = newest.ageMillis() - known.watch().untilMillis();
    if (!running && overMillis < WINDING_UP_MILLIS) return Optional.empty();
    Optional<Signal.AskTimes> ask = canvass.ask(bank, known, nowMillis);
    if (ask.isPresent()) note(newest, it -> it.askedOnceMore(bank));
    return ask.isPresent() || running || overMillis < QUIET_MILLIS
        ? ask
        : canvass.probe(bank, nowMillis);
  }

  private void noteTransfers(Request newest, HubState state) {
    Map<String, Long> transfers = new TreeMap<>();
    state
        .offered()
        .or(state::latest)
        .filter(clustering -> clustering.manifest().id() == newest.round())
        .ifPresent(clustering ->
            clustering
                .manifest()
                .cuts()
                .forEach((bank, cut) -> transfers.put(bank, cut.transfers())));
    note(newest, known -> known.withTransfers(transfers));
  }

  @Override
  public synchronized void hear(int bank, Signal.Timed message, long atMillis) {
    if (!(message instanceof Signal.Times answer) || !canvass.awaits(bank, answer)) return;
    Request newest = request;
    boolean lastChance = newest != null && archive.get(newest.round(), newest.at()).isSpent(bank);
    OptionalLong originMillis = canvass.hear(bank, answer, lastChance, atMillis);
    if (newest == null || newest.round() != answer.round()) return;
    note(newest, known -> known.withRoundTrips(canvass.roundTripMillis()));
    Sheet sheet = answer.sheet();
    if (sheet != null && originMillis.isPresent()) {
      Sheet placed = sheet.shifted(originMillis.getAsLong() - newest.atMillis());
      note(newest, known -> known.with(bank, placed));
    }
  }

  /** Takes the hub's own sheet, at any voter. Below level 4 that has only the voter itself. */
  synchronized void take(Gatherer.Gathered own) {
    if (!voter.level().allows(Levels.FOURTH)) return;
    Request newest =
        request != null && request.round() == own.round() ? request : follow(voter.state());
    if (newest == null || newest.round() != own.round()) return;
    Sheet sheet = own.sheet().shifted(own.originMillis() - newest.atMillis());
    note(newest, known -> known.with(voter.node().config().siteNumber(), sheet));
  }

  /** The time of day is read once a round, since it may jump. */
  private @Nullable Request follow(HubState state) {
    Request newest = Request.newest(state).orElse(null);
    if (newest == null || request == null || !newest.at().equals(request.at())) request = newest;
    return request;
  }

  private void note(Request round, UnaryOperator<Chronicle> change) {
    var _ = archive.update(round.round(), round.at(), change);
  }

  /** The running round, if this node leads. */
  synchronized View view() {
    Outlook outlook = seen;
    Request newest = request;
    if (outlook == null || newest == null || newest.round() != outlook.round()) return View.NONE;
    Map<String, Timelines.Site> sites = new LinkedHashMap<>();
    List<String> awaited = new ArrayList<>();
    Watch watch = archive.get(newest.round(), newest.at()).watch();
    outlook
        .sites()
        .forEach((number, site) -> {
          Watch.Site known = watch.sites().get(number);
          if (known == null) return;
          Watch.Glimpse now = known.glimpses().getLast();
          String name = voter.node().consortium().nameOf(number);
          sites.put(
              name,
              new Timelines.Site(
                  now.stage(),
                  Math.max(0, newest.ageMillis() - now.fromMillis()) / 1000.0,
                  site.silentMillis() > 0 ? site.silentMillis() / 1000.0 : null));
          if (site.awaited()) awaited.add(name);
        });
    return new View(outlook.round(), sites, awaited);
  }
}
