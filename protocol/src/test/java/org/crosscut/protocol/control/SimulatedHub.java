package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.RoundSpec;

/** A hub whose result is the list of the uploads that it merged. */
final class SimulatedHub extends SimulatedSite<HubState, HubEvent, Coordinator.Result> {
  int piecesSupplied;

  SimulatedHub(Simulation world) {
    super(world, world.names.size(), HubState.EMPTY);
  }

  /** Asks for a round, as the HTTP call does: only if none is running and all are reachable. */
  void request() {
    Leader leader = leader();
    if (leader != null
        && state.current() == null
        && leader.decider().health(state, time.now()).unreachable().isEmpty()) {
      long round = state.attempt().round() + 1;
      RoundSpec spec =
          new RoundSpec(
              round, 2, 0.5, 1, Method.MULTILEVEL, 1, world.names, false, Weighting.AMOUNT);
      world.invariants.requested(round);
      leader.propose(
          new HubEvent.Requested(spec, Instant.ofEpochMilli(time.now()), "test", leader.tenure));
    }
  }

  @Override
  void commit(HubEvent event) {
    state = state.apply(event);
    world.invariants.afterCommit();
  }

  @Override
  Leader newLeader() {
    return new HubLeader();
  }

  private final class HubLeader extends Leader implements Coordinator.Outcomes {
    private final Coordinator coordinator =
        new Coordinator(
            world.names,
            tenure,
            Integer.MAX_VALUE,
            this,
            this,
            () -> Instant.ofEpochMilli(time.now()),
            time.now());

    @Override
    Decider<HubState> decider() {
      return coordinator;
    }

    @Override
    void compute() {
      List<String> uploads = List.copyOf(mail(computing, "upload").values());
      if (isAt("begun") && uploads.size() == site) {
        work = new Work.Running<>("labelled");
        world.invariants.computed(site, computing);
        sendToAll("labels", String.join(" ", uploads));
      } else if (isAt("labelled") && mail(computing, "sums").size() == site) {
        conclude(uploads);
      }
    }

    @Override
    public void supply(int bank, Signal.Fetch asked) {
      byte[] file = asked.outcome().getBytes(UTF_8);
      byte[] bytes =
          Arrays.copyOfRange(file, asked.offset(), Math.min(file.length, asked.offset() + 20));
      piecesSupplied++;
      signal(bank, new Signal.Piece(asked, file.length, bytes));
    }

    private void sendToAll(String topic, String data) {
      for (int bank = 0; bank < site; bank++) {
        world.send(this, site, bank, computing, topic, data);
      }
    }

    private void conclude(List<String> uploads) {
      String merged = String.join(" ", uploads);
      sendToAll("outcome", merged);
      List<Long> cuts =
          uploads.stream().map(u -> Long.valueOf(u.substring(0, u.indexOf('@')))).toList();
      Stored files = new Stored(merged, null, null);
      work =
          new Work.Done<>(
              new Coordinator.Result(world.vertices, cuts, Map.of(), Map.of(), 0, files));
    }
  }
}
