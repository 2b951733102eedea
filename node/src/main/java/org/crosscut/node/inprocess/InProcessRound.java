package org.crosscut.node.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.bank.flows.FlowBrief;
import org.crosscut.bank.flows.FlowFile;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.BankRound;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.base.Thrown;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.hub.round.HubResult;
import org.crosscut.hub.round.HubRound;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundInput;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One round, with every node of every site as a thread. Nodes keep their state between attempts.
 */
public final class InProcessRound {
  private final RoundSpec spec;
  private final List<Snapshot> snapshots;
  private final IntFunction<Progress> progress;
  private final Map<Node, HubRound> hubNodes = new ConcurrentHashMap<>();

  private final Map<String, byte[]> stored = new ConcurrentHashMap<>();
  private @Nullable Outcome previousOutcome;
  private IntFunction<@Nullable Result> previousAtBank = _ -> null;

  private IntFunction<@Nullable RoundInput> previousInput = _ -> null;
  private IntFunction<@Nullable List<String>> watchlists = _ -> List.of();
  private IntFunction<List<byte[]>> layouts = _ -> List.of();
  private IntFunction<Shares.@Nullable Folder> standing = _ -> null;

  private record Node(int site, int rank) {}

  /** What the sites would store. */
  public record Result(HubResult hub, List<BankFiles> banks) {}

  /**
   * What a bank would store.
   *
   * @param labelTable the files, as {@link LabelTable#of} takes them
   * @param flows its part of the listed flows
   */
  public record BankFiles(
      List<byte[]> labelTable, List<byte[]> auditParts, RoundInput input, FlowFile flows) {
    /** As an audited bank serves them. */
    public byte[] pseudonymsCsv() {
      ByteArrayOutputStream csv = new ByteArrayOutputStream();
      try {
        AuditPseudonyms.writeCsv(
            auditParts.stream().<Supplier<byte[]>>map(part -> () -> part).toList(), csv);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return csv.toByteArray();
    }
  }

  /** {@code snapshots} are by bank, and {@code progress} gives each site's listener. */
  public InProcessRound(RoundSpec spec, List<Snapshot> snapshots, IntFunction<Progress> progress) {
    this.spec = spec;
    this.snapshots = snapshots;
    this.progress = progress;
  }

  /** Gives the sites what they stored in an earlier round; null for a site that has nothing. */
  public InProcessRound after(@Nullable Outcome atHub, IntFunction<@Nullable Result> atBank) {
    previousOutcome = atHub;
    previousAtBank = atBank;
    return this;
  }

  /** Gives every site what it stored in an earlier round. */
  public InProcessRound after(Result earlier) {
    previousInput = bank -> earlier.banks.get(bank).input();
    return after(Outcome.decode(earlier.hub.outcome()), _ -> earlier);
  }

  /** Gives each bank the accounts that it watches, or null if it does not search for flows. */
  public InProcessRound watching(IntFunction<@Nullable List<String>> byBank) {
    watchlists = byBank;
    return this;
  }

  /** Gives each bank what has been prepared on its layout. */
  public InProcessRound folding(IntFunction<Shares.@Nullable Folder> byBank) {
    standing = byBank;
    return this;
  }

  /** Gives each bank the files of a layout. */
  public InProcessRound onLayouts(IntFunction<List<byte[]>> byBank) {
    layouts = byBank;
    return this;
  }

  /** Forgets what one node has kept, as a restart would. */
  public void restart(int site, int rank) {
    hubNodes.remove(new Node(site, rank));
  }

  /**
   * Runs one attempt. If a site fails, the others are called off and its failure is thrown. A bank
   * that is given several ranks has two ranges, and a speaker beside the first.
   */
  public Result attempt(Switchboard links, IntUnaryOperator ranksOfSite) {
    Map<Integer, BankFiles> banks = new ConcurrentHashMap<>();
    AtomicReference<@Nullable HubResult> hub = new AtomicReference<>();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Consumer<Throwable> fail =
        cause -> {
          failure.compareAndSet(null, cause);
          links.abort();
        };
    LocalTeams.run(
        spec.hub() + 1,
        sites -> {
          int site = sites.rank();
          return LocalTeams.run(
              Math.min(ranksOfSite.applyAsInt(site), site == spec.hub() ? Integer.MAX_VALUE : 2),
              team -> {
                try {
                  if (site == spec.hub()) {
                    runHub(team, links.courier(site), hub);
                  } else {
                    runBank(site, team, links.courier(site), banks, fail);
                  }
                  return true;
                } catch (RuntimeException | Error e) {
                  fail.accept(e);
                  return false;
                }
              });
        });
    Thrown.rethrow(failure.get());
    List<BankFiles> byBank = new ArrayList<>();
    for (int bank = 0; bank < spec.hub(); bank++) {
      byBank.add(Objects.requireNonNull(banks.get(bank)));
    }
    return new Result(Objects.requireNonNull(hub.get()), byBank);
  }

  /** Runs one site again from nothing, on one rank, with the messages of a finished attempt. */
  public void replay(int site, Switchboard finished) {
    restart(site, 0);
    Courier courier = finished.copyOfMessagesTo(site).courier(site);
    if (site == spec.hub()) {
      runHub(Team.SOLO, courier, new AtomicReference<>());
    } else {
      runBank(site, Team.SOLO, courier, new ConcurrentHashMap<>(), _ -> {});
    }
  }

  private void runHub(Team team, Courier courier, AtomicReference<@Nullable HubResult> result) {
    HubRound node =
        hubNodes.computeIfAbsent(new Node(spec.hub(), team.rank()), _ -> new HubRound(spec));
    Progress stages = team.rank() == 0 ? progress.apply(spec.hub()) : Progress.NONE;
    node.run(team, courier, previousOutcome, Instant.EPOCH, stages).ifPresent(result::set);
  }

  private void runBank(
      int bank,
      Team team,
      Courier courier,
      Map<Integer, BankFiles> results,
      Consumer<Throwable> fail) {
    Snapshot snapshot = snapshots.get(bank);
    // Nothing here is private, and a fixed secret lets a failing round be run again.
    byte[] secret = spec.banks().get(bank).getBytes(UTF_8);
    Result last = previousAtBank.apply(bank);
    LabelTable earlier = last == null ? null : LabelTable.of(last.banks.get(bank).labelTable());
    LocalVoters voters = new LocalVoters(snapshot, earlier, stored);
    RoundInput input = RoundInput.of(spec);
    boolean hasSameInput = input.equals(previousInput.apply(bank));
    Brief brief =
        Brief.of(
            spec,
            snapshot,
            secret,
            last == null || earlier == null
                ? null
                : Brief.Earlier.of(
                    "", earlier, Outcome.decode(last.hub.outcome()), bank, hasSameInput),
            layouts.apply(bank).stream().map(file -> voters.store(0, file)).toList());
    FlowFile.Past past =
        last == null
            ? FlowFile.Past.NONE
            : last.banks.get(bank).flows().remembered(Outcome.decode(last.hub.outcome()), bank);
    List<String> watched = watchlists.apply(bank);
    FlowBrief flows = watched == null ? null : FlowBrief.of(spec, snapshot, secret, past, watched);
    Progress stages = team.rank() == 0 ? progress.apply(bank) : Progress.NONE;
    BankRound round = new BankRound(spec, bank, brief.withFlows(flows), courier, voters, stages);
    if (team.rank() > 0) {
      round.runRange(team, Optional::empty, round.courier(), standing.apply(bank));
    } else {
      BankResult result =
          team.size() == 1 ? round.runAlone(standing.apply(bank)) : lead(round, team, fail);
      results.put(bank, files(result, input, past.file()));
    }
  }

  /** The speaker and the first range. */
  private BankResult lead(BankRound round, Team ranges, Consumer<Throwable> fail) {
    Supplier<BankResult> speaking =
        () -> {
          try {
            return round.speak();
          } catch (RuntimeException | Error e) {
            fail.accept(e);
            throw e;
          }
        };
    try (Aside<BankResult> speaker = new Aside<>("speaker", speaking)) {
      round.runRange(ranges, Optional::empty, round.courier(), standing.apply(round.bank()));
      return speaker.await();
    }
  }

  private BankFiles files(BankResult result, RoundInput input, FlowFile past) {
    Stream<byte[]> parts = result.labelParts().stream().map(stored::get);
    return new BankFiles(
        Stream.concat(Stream.of(result.labelIndex()), parts).toList(),
        result.auditParts().stream().map(stored::get).toList(),
        input,
        Optional.ofNullable(result.flows())
            .map(name -> FlowFile.decode(Objects.requireNonNull(stored.get(name))))
            .orElse(past));
  }
}
