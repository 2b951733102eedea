package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;

/** A bank whose upload says who made it from what, and whose labels repeat what the hub merged. */
final class SimulatedBank extends SimulatedSite<BankState, BankEvent, Participant.Result> {
  static final BigDecimal AMOUNT = new BigDecimal("1234567.89");

  final Map<Long, Long> cuts = new HashMap<>();
  boolean logIsStuck;
  boolean losesSpending;

  /** What it has acknowledged, oldest first, if it is to have witnesses, and be one. */
  @Nullable List<String> history;

  BankEvent.Doubted doubt = new BankEvent.Doubted(null, null);
  long position;
  final Map<Integer, String> marks = new HashMap<>();
  long acknowledged;

  SimulatedBank(Simulation world, int site) {
    super(world, site, BankState.EMPTY);
  }

  static String labelsFor(String merged) {
    return "labels of " + merged;
  }

  /** It is restored and overruled, and its operator accepts the loss once that shows. */
  void restoreAndAccept(BankState backup) {
    if (doubt.overrule() == null) {
      time.every(
          2000,
          () ->
              state.unacceptedLoss().ifPresent(l -> commit(new BankEvent.LossAccepted(l.round()))));
    }
    doubt = new BankEvent.Doubted("overrule at " + time.now(), null);
    restore(backup);
  }

  void ingest() {
    if (leader() != null) {
      acknowledged = ++position;
    }
  }

  @Override
  void commit(BankEvent event) {
    if (logIsStuck || (losesSpending && event instanceof BankEvent.Spending)) return;
    BankState before = state;
    state = before.apply(event, world.names.get(site));
    position++;
    if (state.open() && !before.open()) {
      cuts.put(state.attempt().round(), position);
    }
    if (event instanceof BankEvent.Seated seated && !state.equals(before)) {
      world.admins.logged(seated.members());
    }
    if (world.founders < world.names.size() && !world.admins.hasLeft(site)) {
      assertTrue(
          state.loss() == null || (state.loss().round() == 0 && doubt.overrule() != null),
          "ANewcomerHasLostNothing");
    }
    world.invariants.afterCommit();
  }

  @Override
  Leader newLeader() {
    return new BankLeader();
  }

  private record HistoryMarks(List<String> history, BankEvent.Doubted doubt)
      implements Witness.Marks {
    @Override
    public String seal(BankState.@Nullable Loss last) {
      return history.getLast()
          + (last == null || last.accepted() ? "" : "/" + last.id())
          + "#"
          + history.size()
          + "#"
          + (last == null ? 0 : last.id());
    }

    @Override
    public Optional<Witness.Told> read(String sealed, BankState.Loss last) {
      String[] parts = sealed.split("#", -1);
      return Optional.of(new Witness.Told(Long.parseLong(parts[1]), parts[2].equals("0")));
    }

    @Override
    public void settle() {}

    @Override
    public Optional<Boolean> holds(String sealed, long knownLoss) {
      return Optional.of(history.contains(sealed.split("#", -1)[0].replace("/" + knownLoss, "")));
    }

    @Override
    public Optional<BankEvent.Doubted> doubt(String sealed) {
      return Optional.of(doubt);
    }
  }

  private record Book(Map<Integer, String> marks) implements Witness.Book {
    @Override
    public void keep(int bank, String sealed) {
      marks.put(bank, sealed);
    }

    @Override
    public String kept(int bank) {
      return marks.getOrDefault(bank, "");
    }

    @Override
    public void keepCurrency(String code) {}

    @Override
    public String currency() {
      return "";
    }
  }

  private final class BankLeader extends Leader implements Participant.Outcomes {

    private final Participant participant =
        new Participant(
            world.charter(site, 3), tenure, state, this, this, _ -> world.accounts, time.now());

    BankLeader() {
      if (history != null) participant.witnessed(new HistoryMarks(history, doubt), new Book(marks));
    }

    @Override
    Decider<BankState> decider() {
      return participant;
    }

    @Override
    void compute() {
      int hub = world.names.size();
      if (isAt("begun")) {
        work = new Work.Running<>("classified");
        tally().vouchOwn(computing.round(), world.vertices / among.size() / 2);
        send(hub, ROW_COUNT, "");
        for (int peer : among) {
          if (peer != site) send(peer, "classes", "c" + team / 2);
        }
      } else if (isAt("classified")) {
        receiveFromBanks("classes")
            .ifPresent(classes -> {
              work = new Work.Running<>("uploaded");
              send(hub, "upload", cut() + "@" + team + String.join("", classes));
            });
      } else if (isAt("uploaded")) {
        Optional.ofNullable(receive(hub, "labels")).ifPresent(this::conclude);
      } else if (work instanceof Work.Done) {
        Optional.ofNullable(receive(hub, "outcome")).ifPresent(o -> store(o.getBytes(UTF_8)));
      }
    }

    private void conclude(String labels) {
      send(world.hub.site, "sums", labels);
      Manifest.Cut exact = new Manifest.Cut(cut(), cut(), AMOUNT, null, null);
      Stored files = new Stored(null, labelsFor(labels), null);
      files.names().forEach(stored::add);
      work = new Work.Done<>(new Participant.Result(exact, files));
    }

    @Override
    public void expect() {}

    private long cut() {
      return Objects.requireNonNull(cuts.get(computing.round()));
    }
  }
}
