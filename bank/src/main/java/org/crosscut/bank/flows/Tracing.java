package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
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
 * Asks    = Envelope("flow-ask-N", 1, Symbols(count (tagHigh tagLow check allowance watcher){count}))
 * Answers = Envelope("flow-answer-N", 1, Symbols((isKnown [Step])*))      only if any was asked
 * Step    = pseudonym pair ticket isCutShort count (bank isIncoming Step){count}
 * </pre>
 */
final class Tracing {
  /** A flow reaches so many links from its watched account. */
  private static final int HOPS = 3;

  /** The links that may continue one of a watched account, at all hops together. */
  private static final int ALLOWANCE = 24;

  private static final int MOST_AT_AN_ACCOUNT = 16;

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
   * @param pair a keyed hash of the pair that leads to it, which is the same in every round
   * @param ticket by which its own bank finds the {@link Visit}
   * @param isCutShort whether its bank has left out links, for its {@link Quotas#answered}
   */
  record Step(
      int bank, int pseudonym, int pair, int ticket, boolean isCutShort, List<Branch> onward) {}

  /** {@code isIncoming} says that the next account is the payer. */
  record Branch(boolean isIncoming, Step next) {}

  /** What is behind one of this bank's steps: the link that led there, and one for each branch. */
  record Visit(Dealing arrival, List<Dealing> onward) {}

  /** A link to follow, or one that has led here, and how many may continue it. */
  private record Lead(Dealing link, int allowance, Asker asker) {}

  /**
   * @param bank the one that gets the answer, which is this one for its own watches
   * @param watcher 0 for that bank itself, else its number for one whose questions it passes on
   */
  private record Asker(int bank, int watcher) {}

  private record Ask(Dealings.Name name, int allowance, Asker asker) {}

  private final int banks;
  private final Dealings dealings;
  private final Directory directory;
  private final Peers peers;
  private final LongUnaryOperator scrambler;
  private final LongUnaryOperator lastingScrambler;
  private final Map<List<Integer>, Visit> visits = new HashMap<>();

  /** By asker, how many links it has been shown. */
  private final Map<Asker, Integer> spent = new HashMap<>();

  private final Asker self;
  private final int quota;

  private int tickets;

  Tracing(int banks, Dealings dealings, Peers peers, Quotas quotas, FlowBrief brief) {
    this.banks = banks;
    this.dealings = dealings;
    this.directory = dealings.directory();
    this.peers = peers;
    this.scrambler = brief.scrambler();
    this.lastingScrambler = brief.lastingScrambler();
    this.self = new Asker(directory.bank(), 0);
    this.quota = quotas.answered();
  }

  /** Where each link leads, unless the other bank lacks it or cannot be asked. */
  Map<Dealing, Step> follow(List<Dealing> links) {
    List<Lead> leads =
        links.stream().filter(this::canAsk).map(link -> new Lead(link, ALLOWANCE, self)).toList();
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

  private int lastingName(Dealing link) {
    long ends =
        (long) directory.tag(link.account()) << Integer.SIZE
            | Integer.toUnsignedLong(link.otherTag());
    return (int) lastingScrambler.applyAsLong(ends) & Integer.MAX_VALUE;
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
          List<Asker> watchers =
              Stream.concat(Stream.of(self), asked.get(peer).stream().map(Lead::asker))
                  .distinct()
                  .toList();
          for (Lead lead : asked.get(peer)) {
            out.put(TAG, lead.link.otherTag() >>> Character.SIZE);
            out.put(TAG, (char) lead.link.otherTag());
            out.put(CHECK, lead.link.check(directory));
            out.put(COUNT, lead.allowance);
            out.put(COUNT, lead.allowance == 0 ? 0 : watchers.indexOf(lead.asker));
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
                        in.getBelow(COUNT, ALLOWANCE + 1),
                        new Asker(peer, in.getBelow(COUNT, banks))));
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
                  .map(link -> new Lead(link, ask.allowance, ask.asker)));
    }
    for (Lead lead : asked.get(directory.bank())) {
      arrivals
          .get(directory.bank())
          .add(Optional.of(new Lead(lead.link.turned(directory), lead.allowance, lead.asker)));
    }
    return arrivals;
  }

  private Map<Lead, Step> answer(int hop, List<Lead> arrivals) {
    List<List<Dealing>> best =
        Sequels.find(
            dealings,
            arrivals.stream()
                .map(one ->
                    new Sequels(one.link, Math.min(one.allowance, MOST_AT_AN_ACCOUNT), hop == 1))
                .toList(),
            this::canAsk);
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
              lastingName(arrival),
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

  /** How many of each one's links fit its asker's quota: each one's best, then its second. */
  private int[] grant(List<Lead> arrivals, List<List<Dealing>> best) {
    int[] granted = new int[arrivals.size()];
    for (int turn = 0; turn < MOST_AT_AN_ACCOUNT; turn++) {
      for (int i = 0; i < granted.length; i++) {
        Asker asker = arrivals.get(i).asker;
        if (turn < best.get(i).size()
            && (asker.equals(self) || spent.getOrDefault(asker, 0) < quota)) {
          spent.merge(asker, 1, Integer::sum);
          granted[i]++;
        }
      }
    }
    return granted;
  }

  /** The links that continue one share what is left of its allowance, by their money. */
  private static List<Lead> onward(Lead arrival, List<Dealing> best, boolean goesOn) {
    int rest = goesOn ? arrival.allowance - best.size() : 0;
    double[] money =
        best.stream()
            .mapToDouble(link -> Sizes.ratio(link.size(), best.getFirst().size()))
            .toArray();
    List<Lead> leads = new ArrayList<>();
    for (int i = 0; i < money.length; i++) {
      int share = (int) Math.round(rest * money[i] / Arrays.stream(money, i, money.length).sum());
      leads.add(new Lead(best.get(i), share, arrival.asker));
      rest -= share;
    }
    return leads;
  }

  private static void write(SymbolWriter out, Step step) {
    out.put(SECRET, step.pseudonym);
    out.put(SECRET, step.pair);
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
        new Step(
            bank,
            in.get(SECRET),
            in.get(SECRET),
            in.get(SECRET),
            in.get(FLAG) == 1,
            new ArrayList<>());
    for (int left = in.getBelow(COUNT, hop == HOPS ? 1 : MOST_AT_AN_ACCOUNT + 1);
        left > 0;
        left--) {
      int next = in.getBelow(BANK, banks);
      step.onward.add(new Branch(in.get(FLAG) == 1, read(in, next, hop + 1)));
    }
    return step;
  }
}
