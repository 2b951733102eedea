package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.bank.flows.Lead.Asker;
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
 * Step    = pseudonym pair ticket gaps count (bank isIncoming Step){count}
 * </pre>
 */
final class Tracing {
  /** A flow reaches so many links from its watched account. */
  private static final int HOPS = 3;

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
   * @param gaps why its bank has left out links
   */
  record Step(int bank, int pseudonym, int pair, int ticket, Set<Gap> gaps, List<Branch> onward) {}

  /** {@code isIncoming} says that the next account is the payer. */
  record Branch(boolean isIncoming, Step next) {}

  /** What is behind one of this bank's steps: the link that led there, and one for each branch. */
  record Visit(Dealing arrival, List<Dealing> onward) {}

  private record Ask(Dealings.Name name, int allowance, Asker asker) {}

  private final int banks;
  private final Dealings dealings;
  private final Directory directory;
  private final Peers peers;
  private final LongUnaryOperator scrambler;
  private final LongUnaryOperator lastingScrambler;
  private final Map<List<Integer>, Visit> visits = new HashMap<>();

  private final Asker self;
  private final Allowances allowances;

  private int tickets;

  Tracing(int banks, Dealings dealings, Peers peers, Quotas quotas, FlowBrief brief) {
    this.banks = banks;
    this.dealings = dealings;
    this.directory = dealings.directory();
    this.peers = peers;
    this.scrambler = brief.scrambler();
    this.lastingScrambler = brief.lastingScrambler();
    this.self = new Asker(directory.bank(), 0);
    this.allowances = new Allowances(peers, self, quotas.answered());
  }

  /** Where each link leads, unless the other bank lacks it or cannot be asked. */
  Map<Dealing, Step> follow(List<Dealing> links) {
    List<Lead> leads =
        links.stream()
            .filter(this::canAsk)
            .map(link -> new Lead(link, Allowances.WHOLE, self))
            .toList();
    Map<Dealing, Step> steps = new IdentityHashMap<>();
    follow(1, List.of(leads)).forEach((lead, step) -> steps.put(lead.link(), step));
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

  /** The leads of a family continue one link. */
  private Map<Lead, Step> follow(int hop, List<List<Lead>> families) {
    List<List<Lead>> asked = byBank();
    families.stream()
        .flatMap(List::stream)
        .forEach(lead -> asked.get(lead.link().peer()).add(lead));
    List<List<Lead>> arrivals = ask(hop, asked);
    List<Lead> known = arrivals.stream().flatMap(List::stream).filter(Lead::isKnown).toList();
    if (hop < HOPS) findSequels(known, hop == 1);
    if (hop == 1) allowances.grant(known);
    else if (hop < HOPS) allowances.settle(families, asked, arrivals);
    Map<Lead, Step> answers = answer(hop, known);

    String topic = "flow-answer-" + hop;
    peers.tell(
        topic,
        peers.those(peer -> !arrivals.get(peer).isEmpty()),
        (out, peer) ->
            arrivals
                .get(peer)
                .forEach(arrival -> {
                  out.put(FLAG, arrival.isKnown() ? 1 : 0);
                  if (answers.get(arrival) instanceof Step step) write(out, step);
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
          inner.get(i), Objects.requireNonNull(answers.get(arrivals.get(directory.bank()).get(i))));
    }
    return steps;
  }

  private <T> List<List<T>> byBank() {
    return Stream.<List<T>>generate(ArrayList::new).limit(banks).toList();
  }

  /** By bank, this one too, what it asks about: each link as this bank has it, if it does. */
  private List<List<Lead>> ask(int hop, List<List<Lead>> asked) {
    List<List<Ask>> heard = byBank();
    peers.swap(
        "flow-ask-" + hop,
        (out, peer) -> {
          out.put(COUNT, asked.get(peer).size());
          List<Asker> watchers =
              Stream.concat(Stream.of(self), asked.get(peer).stream().map(lead -> lead.asker))
                  .distinct()
                  .toList();
          for (Lead lead : asked.get(peer)) {
            out.put(TAG, lead.link().otherTag() >>> Character.SIZE);
            out.put(TAG, (char) lead.link().otherTag());
            out.put(CHECK, lead.link().check(directory));
            out.put(COUNT, lead.allowance);
            out.put(COUNT, hop == HOPS ? 0 : watchers.indexOf(lead.asker));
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
                        in.getBelow(COUNT, Allowances.WHOLE + 1),
                        new Asker(peer, in.getBelow(COUNT, banks))));
          }
        });
    Map<Dealings.Name, Dealing> found =
        dealings.named(
            heard.stream().flatMap(List::stream).map(Ask::name).collect(Collectors.toSet()));
    List<List<Lead>> arrivals = byBank();
    for (Ask ask : heard.stream().flatMap(List::stream).toList()) {
      arrivals.get(ask.name.peer()).add(new Lead(found.get(ask.name), ask.allowance, ask.asker));
    }
    for (Lead lead : asked.get(directory.bank())) {
      arrivals
          .get(directory.bank())
          .add(new Lead(lead.link().turned(directory), lead.allowance, lead.asker));
    }
    return arrivals;
  }

  private void findSequels(List<Lead> arrivals, boolean areWatched) {
    List<Sequels> found =
        Sequels.find(
            dealings::visit,
            arrivals.stream().map(one -> one.link()).toList(),
            Allowances.MOST_AT_AN_ACCOUNT,
            areWatched,
            this::canAsk);
    for (int i = 0; i < found.size(); i++) {
      arrivals.get(i).sequels = found.get(i).links();
      arrivals.get(i).passedOver = found.get(i).passedOver();
    }
  }

  private Map<Lead, Step> answer(int hop, List<Lead> arrivals) {
    List<List<Lead>> onward = arrivals.stream().map(Lead::onward).toList();
    if (hop == 1) onward.forEach(Allowances::deal);
    Map<Lead, Step> beyond = hop == HOPS ? Map.of() : follow(hop + 1, onward);
    Map<Lead, Step> steps = new IdentityHashMap<>();
    for (int i = 0; i < arrivals.size(); i++) {
      Dealing arrival = arrivals.get(i).link();
      Step step =
          new Step(
              directory.bank(),
              pseudonym(arrival.account()),
              lastingName(arrival),
              secret(2, tickets++),
              arrivals.get(i).gaps(),
              new ArrayList<>());
      Visit visit = new Visit(arrival, new ArrayList<>());
      for (Lead lead : onward.get(i)) {
        Step next = beyond.get(lead);
        if (next == null) {
          step.gaps.add(Gap.UNANSWERED);
          continue;
        }
        step.onward.add(new Branch(lead.link().isIncoming(), next));
        visit.onward.add(lead.link());
      }
      visits.put(List.of(step.pseudonym, step.ticket), visit);
      steps.put(arrivals.get(i), step);
    }
    return steps;
  }

  private static void write(SymbolWriter out, Step step) {
    out.put(SECRET, step.pseudonym);
    out.put(SECRET, step.pair);
    out.put(SECRET, step.ticket);
    out.put(FLAG, Gap.toBits(step.gaps));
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
            Gap.ofBits(in.get(FLAG)),
            new ArrayList<>());
    for (int left = in.getBelow(COUNT, hop == HOPS ? 1 : Allowances.MOST_AT_AN_ACCOUNT + 1);
        left > 0;
        left--) {
      int next = in.getBelow(BANK, banks);
      step.onward.add(new Branch(in.get(FLAG) == 1, read(in, next, hop + 1)));
    }
    return step;
  }
}
