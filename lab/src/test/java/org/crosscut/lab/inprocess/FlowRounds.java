package org.crosscut.lab.inprocess;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.flows.FlowFile;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Weeks;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/** Whole rounds that search for flows, on a background to which no constant was fitted. */
abstract class FlowRounds extends Rounds {
  static final int ACCOUNTS = 8000;
  static final int LAST_DAY = Weeks.DAYS - 1;

  Weeks weeks = Weeks.crossing(ACCOUNTS, 4, 1);
  List<String> banks = List.of("bank0", "bank1", "bank2", "bank3");
  IntFunction<@Nullable List<String>> watchlists = _ -> List.of();
  BiPredicate<Integer, Weeks.Payment> isSent = (_, _) -> true;
  Switchboard links = new Switchboard();
  @Nullable Result last;
  private List<Snapshot> cuts = List.of();
  private int loaded;

  long rounds;

  /** By bank, the round whose files it has in place of the last one's. */
  final Map<Integer, Result> restored = new HashMap<>();

  /** Six accounts from the first on, each at another bank than the last, pay on a day apart. */
  List<Integer> cycle(int first, double amount, int day) {
    List<Integer> ring = new ArrayList<>(List.of(first));
    while (ring.size() < 6)
      ring.add(next(ring.getLast(), weeks.bank(ring.getLast()), weeks.bank(first)));
    IntStream.range(0, 6)
        .forEach(n -> weeks.pay(ring.get(n), ring.get((n + 1) % 6), amount, day + n));
    return ring;
  }

  int next(int from, Integer... otherThanAt) {
    return IntStream.range(from, ACCOUNTS)
        .filter(a -> !List.of(otherThanAt).contains(weeks.bank(a)))
        .findFirst()
        .orElseThrow();
  }

  FlowTable round() {
    return round(1);
  }

  FlowTable round(int ranks) {
    while (ledgers.size() < banks.size()) ledger(banks, ledgers.size());
    List<Weeks.Payment> news = weeks.payments().subList(loaded, weeks.payments().size());
    loaded += news.size();
    Parallel.forEach(
        banks.size(),
        bank ->
            weeks
                .batches(bank, news.stream().filter(p -> isSent.test(bank, p)).toList())
                .forEach(ledgers.get(bank)::addCsv));
    RoundSpec spec =
        new RoundSpec(++rounds, 1, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    if (!news.isEmpty()) cuts = ledgers.stream().map(LocalLedger::cut).toList();
    InProcessRound round = new InProcessRound(spec, cuts, _ -> Progress.NONE).watching(watchlists);
    links = new Switchboard();
    Result earlier = last;
    if (earlier != null) {
      round
          .after(earlier)
          .after(
              Outcome.decode(earlier.hub().outcome()),
              bank -> restored.getOrDefault(bank, earlier));
    }
    last = round.attempt(links, _ -> ranks);
    return Outcome.decode(last.hub().outcome()).flows();
  }

  FlowFile file(int bank) {
    return Objects.requireNonNull(last).banks().get(bank).flows();
  }

  List<String> members(int rank) {
    return IntStream.range(0, banks.size())
        .boxed()
        .flatMap(bank -> file(bank).accounts(rank).stream())
        .toList();
  }

  /** Of the first flow that shares half of its union with the accounts, or 0. */
  int rankOf(List<Integer> accounts) {
    return accounts.stream()
        .flatMapToInt(account -> file(weeks.bank(account)).ranksWith(Dataset.accountName(account)))
        .filter(rank ->
            3 * members(rank).stream().filter(ids(accounts)::contains).count()
                >= members(rank).size() + accounts.size())
        .min()
        .orElse(0);
  }

  long pairsAtHub() {
    return links.messages().stream()
        .filter(message -> message.kind().equals(FlowLinks.TOPIC))
        .flatMap(message -> FlowLinks.decode(message.body(), message.from()).stream())
        .flatMapToInt(list -> IntStream.of(list.payers()))
        .filter(payer -> payer != FlowLinks.NOBODY)
        .count();
  }

  static List<String> ids(List<Integer> accounts) {
    return accounts.stream().map(Dataset::accountName).toList();
  }

  static boolean isOfFlows(Switchboard.Message message) {
    return message.kind().startsWith("flow-");
  }
}
