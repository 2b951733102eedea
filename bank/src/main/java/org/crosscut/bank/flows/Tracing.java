package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.jspecify.annotations.Nullable;

/**
 * Follows the links of watched accounts from bank to bank. The bank at a link's far end is asked
 * what continues it, asks in turn about those links, and answers with a tree of unnamed accounts.
 * The hub has no part in this, so it takes nothing from the lists, nor from another bank's watches.
 * Every bank that searches runs it once, at the same point.
 *
 * <pre>
 * Asks    = Envelope("flow-ask-N", 1, Symbols(count (tagHigh tagLow check allowance){count}))
 * Answers = Envelope("flow-answer-N", 1, Symbols((isKnown [Step])*))      only if any was asked
 * Step    = pseudonym ticket isCutShort count (bank isIncoming Step){count}
 * </pre>
 */
final class Tracing {
  /** A flow reaches so many links from its watched account. */
  private static final int HOPS = 3;

  /** The links that may continue one of a watched account, at all hops together. */
  private static final int ALLOWANCE = 24;

  private static final int MOST_AT_AN_ACCOUNT = 16;

  /** Added to each joint, since near a watched account less is reason enough. */
  private static final int LENT_POINTS = Scoring.points(1);

  private static final int COUNT = 0;
  private static final int FLAG = 1;
  private static final int TAG = 2;
  private static final int CHECK = 3;
  private static final int SECRET = 4;
  private static final int BANK = 5;

  /**
   * The account that a link leads to.
   *
   * @param pseudonym this round's, and not the one that the hub sees
   * @param ticket by which its own bank finds the {@link Visit}
   * @param isCutShort whether its bank has left out links, for its {@link Quotas#answered}
   */
  record Step(int bank, int pseudonym, int ticket, boolean isCutShort, List<Branch> onward) {}

  /** {@code isIncoming} says that the next account is the payer. */
  record Branch(boolean isIncoming, Step next) {}

  /** What is behind one of this bank's steps: the link that led there, and one for each branch. */
  record Visit(Dealing arrival, List<Dealing> onward) {}

  /**
   * A link to follow, or one that has led here, and how many may continue it.
   *
   * @param asker the bank that gets the answer, which is this one for its own watches
   */
  private record Lead(Dealing link, int allowance, int asker) {}

  private record Ask(Dealings.Name name, int allowance) {}

  private final int banks;
  private final Dealings dealings;
  private final Directory directory;
  private final Peers peers;
  private final LongUnaryOperator scrambler;
  private final Map<List<Integer>, Visit> visits = new HashMap<>();

  /** By asker, how many more links it may be shown. */
  private final int[] unspent;

  private int tickets;

  Tracing(int banks, Dealings dealings, Peers peers, Quotas quotas, LongUnaryOperator scrambler) {
    this.banks = banks;
    this.dealings = dealings;
    this.directory = dealings.directory();
    this.peers = peers;
    this.scrambler = scrambler;
    this.unspent = new int[banks];
    Arrays.fill(unspent, quotas.answered());
    unspent[directory.bank()] = Integer.MAX_VALUE;
  }

  /** Where each link leads, unless the other bank lacks it or cannot be asked. */
  Map<Dealing, Step> follow(List<Dealing> links) {
    List<Lead> leads =
        links.stream()
            .filter(this::canAsk)
            .map(link -> new Lead(link, ALLOWANCE, directory.bank()))
            .toList();
    Map<Dealing, Step> steps = new IdentityHashMap<>();
    follow(1, leads).forEach((lead, step) -> steps.put(lead.link, step));
    return steps;
  }

  boolean canAsk(Dealing link) {
    return link.peer() == directory.bank() || peers.has(link.peer());
  }

  /** Accounts' numbers have 32 bits, so these are unlike the pseudonyms of a {@link Submission}. */
  int pseudonym(int account) {
    return secret(1, account);
  }

  private int secret(long kind, int number) {
    return (int) scrambler.applyAsLong(kind << Integer.SIZE | number) & Integer.MAX_VALUE;
  }

  /** Null if the step is at another bank. */
  @Nullable Visit visit(Step step) {
    return step.bank == directory.bank()
        ? Objects.requireNonNull(visits.get(List.of(step.pseudonym, step.ticket)))
        : null;
  }

  private Map<Lead, Step> follow(int hop, List<Lead> leads) {
    List<List<Lead>> asked = byBank();
    leads.forEach(lead -> asked.get(lead.link.peer()).add(lead));
    List<List<Optional<Lead>>> arrivals = ask(hop, asked);
    Map<Lead, Step> answers =
        answer(hop, arrivals.stream().flatMap(List::stream).flatMap(Optional::stream).toList());

    String topic = "flow-answer-" + hop;
    peers.tell(
        topic,
        peers.those(peer -> !arrivals.get(peer).isEmpty()),
        (out, peer) ->
            arrivals
                .get(peer)
                .forEach(arrival -> {
                  out.put(FLAG, arrival.isPresent() ? 1 : 0);
                  arrival.map(answers::get).ifPresent(step -> write(out, step));
                }));
    Map<Lead, Step> steps = Collections.synchronizedMap(new IdentityHashMap<>());
    peers.hear(
        topic,
        peers.those(peer -> !asked.get(peer).isEmpty()),
        (in, peer) ->
            asked
                .get(peer)
                .forEach(lead -> {
                  if (in.get(FLAG) == 1) steps.put(lead, read(in, peer, hop));
                }));
    List<Lead> inner = asked.get(directory.bank());
    for (int i = 0; i < inner.size(); i++) {
      steps.put(
          inner.get(i), arrivals.get(directory.bank()).get(i).map(answers::get).orElseThrow());
    }
    return steps;
  }

  private <T> List<List<T>> byBank() {
    return Stream.<List<T>>generate(ArrayList::new).limit(banks).toList();
  }

  /** By bank, this one too, what it asks about: each link as this bank has it, if it does. */
  private List<List<Optional<Lead>>> ask(int hop, List<List<Lead>> asked) {
    List<List<Ask>> heard = byBank();
    peers.swap(
        "flow-ask-" + hop,
        (out, peer) -> {
          out.put(COUNT, asked.get(peer).size());
          for (Lead lead : asked.get(peer)) {
            out.put(TAG, lead.link.otherTag() >>> Character.SIZE);
            out.put(TAG, (char) lead.link.otherTag());
            out.put(CHECK, lead.link.check(directory));
            out.put(COUNT, lead.allowance);
          }
        },
        (in, peer) -> {
          for (int left = in.getCount(COUNT); left > 0; left--) {
            int high = in.get(TAG);
            int tag = high << Character.SIZE | in.get(TAG);
            heard
                .get(peer)
                .add(
                    new Ask(
                        new Dealings.Name(peer, tag, in.get(CHECK)),
                        in.getBelow(COUNT, ALLOWANCE + 1)));
          }
        });
    Map<Dealings.Name, Dealing> found =
        dealings.named(
            heard.stream().flatMap(List::stream).map(Ask::name).collect(Collectors.toSet()));
    List<List<Optional<Lead>>> arrivals = byBank();
    for (Ask ask : heard.stream().flatMap(List::stream).toList()) {
      arrivals
          .get(ask.name.peer())
          .add(
              Optional.ofNullable(found.get(ask.name))
                  .map(link -> new Lead(link, ask.allowance, ask.name.peer())));
    }
    for (Lead lead : asked.get(directory.bank())) {
      arrivals
          .get(directory.bank())
          .add(Optional.of(new Lead(lead.link.turned(directory), lead.allowance, lead.asker)));
    }
    return arrivals;
  }

  private Map<Lead, Step> answer(int hop, List<Lead> arrivals) {
    Int2ObjectMap<List<Dealings.Side>> sides =
        dealings.at(
            arrivals.stream()
                .filter(lead -> lead.allowance > 0)
                .mapToInt(lead -> lead.link.account()));
    List<List<Dealing>> best =
        arrivals.stream()
            .map(one -> best(one, sides.getOrDefault(one.link.account(), List.of()), hop == 1))
            .toList();
    int[] granted = grant(arrivals, best);
    List<List<Lead>> onward =
        IntStream.range(0, arrivals.size())
            .mapToObj(
                i -> onward(arrivals.get(i), best.get(i).subList(0, granted[i]), hop + 1 < HOPS))
            .toList();
    Map<Lead, Step> beyond =
        hop == HOPS ? Map.of() : follow(hop + 1, onward.stream().flatMap(List::stream).toList());
    Map<Lead, Step> steps = new IdentityHashMap<>();
    for (int i = 0; i < arrivals.size(); i++) {
      Dealing arrival = arrivals.get(i).link;
      Step step =
          new Step(
              directory.bank(),
              pseudonym(arrival.account()),
              secret(2, tickets++),
              granted[i] < best.get(i).size(),
              new ArrayList<>());
      Visit visit = new Visit(arrival, new ArrayList<>());
      for (Lead lead : onward.get(i)) {
        Step next = beyond.get(lead);
        if (next == null) continue;
        step.onward.add(new Branch(lead.link.isIncoming(), next));
        visit.onward.add(lead.link);
      }
      visits.put(List.of(step.pseudonym, step.ticket), visit);
      steps.put(arrivals.get(i), step);
    }
    return steps;
  }

  /**
   * The links that best continue one, each of another pair. A watched account's link stands for all
   * of its pair's.
   */
  private List<Dealing> best(Lead arrival, List<Dealings.Side> sides, boolean isWatched) {
    record Claim(Dealing link, int points) {}
    Dealing from = arrival.link;
    Stream<Dealing> ofItsPair =
        sides.stream()
            .flatMap(side -> side.all().stream())
            .filter(
                link -> isWatched && link.pair().equals(from.pair()) && link.date() != from.date());
    List<Claim> claims = new ArrayList<>();
    for (Dealing start : Stream.concat(Stream.of(from), ofItsPair).toList()) {
      for (Dealings.Side side : sides) {
        side.all().forEach(link -> claims.add(new Claim(link, points(start, link, side.count()))));
      }
    }
    Map<Dealing.Pair, Dealing> best = new LinkedHashMap<>();
    claims.stream()
        .filter(claim -> claim.points > 0)
        .sorted(Comparator.comparingInt(claim -> -claim.points))
        .map(Claim::link)
        .filter(link ->
            canAsk(link) && (link.peer() != from.peer() || link.otherTag() != from.otherTag()))
        .forEachOrdered(link -> best.putIfAbsent(link.pair(), link));
    return best.values().stream().limit(Math.min(arrival.allowance, MOST_AT_AN_ACCOUNT)).toList();
  }

  /** How many of each one's links fit its asker's quota: each one's best, then its second. */
  private int[] grant(List<Lead> arrivals, List<List<Dealing>> best) {
    int[] granted = new int[arrivals.size()];
    for (int turn = 0; turn < MOST_AT_AN_ACCOUNT; turn++) {
      for (int i = 0; i < granted.length; i++) {
        int asker = arrivals.get(i).asker;
        if (turn < best.get(i).size() && unspent[asker] > 0) {
          unspent[asker]--;
          granted[i]++;
        }
      }
    }
    return granted;
  }

  /** The links that continue one share what is left of its allowance. */
  private static List<Lead> onward(Lead arrival, List<Dealing> best, boolean goesOn) {
    int rest = goesOn ? arrival.allowance - best.size() : 0;
    return IntStream.range(0, best.size())
        .mapToObj(i -> new Lead(best.get(i), Math.ceilDiv(rest - i, best.size()), arrival.asker))
        .toList();
  }

  /** For their joint, if the account has so many links in the direction of the next. */
  private static int points(Dealing from, Dealing next, int links) {
    int days = next.date() - from.date();
    if (Math.abs(days) > Scoring.MOST_DAYS_APART) return 0;
    int apart = Math.abs(next.size() - from.size());
    int turn = 0;
    if (from.isIncoming() != next.isIncoming()) {
      turn = (from.isIncoming() ? days : -days) < 0 ? -1 : 1;
      // The money may have been split among them all, or gathered from them.
      apart = Math.min(apart, Math.abs(next.size() + Sizes.of(links) - Sizes.of(1) - from.size()));
    }
    if (!Scoring.areRoughlyAlike(apart)) return 0;
    return Scoring.MAIN.joint(turn, apart, Math.abs(days))
        + LENT_POINTS
        - Scoring.points(Scoring.MAIN.crowding(links));
  }

  private static void write(SymbolWriter out, Step step) {
    out.put(SECRET, step.pseudonym);
    out.put(SECRET, step.ticket);
    out.put(FLAG, step.isCutShort ? 1 : 0);
    out.put(COUNT, step.onward.size());
    for (Branch branch : step.onward) {
      out.put(BANK, branch.next.bank);
      out.put(FLAG, branch.isIncoming ? 1 : 0);
      write(out, branch.next);
    }
  }

  private Step read(SymbolReader in, int bank, int hop) {
    Step step =
        new Step(bank, in.get(SECRET), in.get(SECRET), in.get(FLAG) == 1, new ArrayList<>());
    for (int left = in.getBelow(COUNT, hop == HOPS ? 1 : MOST_AT_AN_ACCOUNT + 1);
        left > 0;
        left--) {
      int next = in.getBelow(BANK, banks);
      step.onward.add(new Branch(in.get(FLAG) == 1, read(in, next, hop + 1)));
    }
    return step;
  }
}
