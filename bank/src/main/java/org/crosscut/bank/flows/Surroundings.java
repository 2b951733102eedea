package org.crosscut.bank.flows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.Shapes;
import org.jspecify.annotations.Nullable;

/** The flow around one watched account: its own links, and then what the {@link Tracing} found. */
final class Surroundings {
  /** By its pseudonym or, if its bank has given none, by its tag. */
  private record Key(int bank, boolean isTag, int name) {}

  private final RoundSpec spec;
  private final Directory directory;
  private final Tracing tracing;
  private final int largest;
  private final Map<Key, Integer> nodes = new LinkedHashMap<>();

  /** Each with its link, if an end is this bank's. */
  private final Map<Shapes.Pair, Optional<Dealing>> pairs = new LinkedHashMap<>();

  /** By node of this bank, its number in the ledger. */
  private final Map<Integer, Integer> own = new HashMap<>();

  /** Of those, and of their counterparties in the flow. */
  private final Map<Key, Integer> tags = new HashMap<>();

  /** For an account that this bank knows by its tag, the key by which the tracing reached it. */
  private final Map<Key, Key> reached = new HashMap<>();

  /** Every {@link Tracing.Step#pair} of each account that the tracing reached. */
  private final Map<Key, List<Integer>> ways = new HashMap<>();

  private final Set<Gap> gaps = EnumSet.noneOf(Gap.class);

  /** {@code links} are the account's, the largest first. */
  Surroundings(
      RoundSpec spec,
      Directory directory,
      Tracing tracing,
      List<Dealing> links,
      Map<Dealing, Tracing.Step> steps) {
    this.spec = spec;
    this.directory = directory;
    this.tracing = tracing;
    this.largest = links.getFirst().size();
    int account = links.getFirst().account();
    Key watched = new Key(directory.bank(), false, tracing.pseudonym(account));
    name(watched, account);
    Queue<Tracing.Step> open = new ArrayDeque<>();
    for (Dealing link : links) {
      Tracing.Step step = steps.get(link);
      if (step == null) continue;
      recognise(link, step);
      recogniseBeyond(step);
      open.add(step);
    }
    for (Dealing link : links) {
      Key next = reached.getOrDefault(farEnd(link), farEnd(link));
      tags.put(next, link.otherTag());
      if (link.peer() == directory.bank()) name(next, link.other());
      join(node(watched), node(next), link.isIncoming(), link);
    }
    while (!open.isEmpty()) goOn(open.remove(), open);
  }

  /** Each link with an end at this bank says who is at its other end. */
  private void recogniseBeyond(Tracing.Step step) {
    Tracing.Visit here = tracing.visit(step);
    for (int i = 0; i < step.onward().size(); i++) {
      Tracing.Step next = step.onward().get(i).next();
      if (here != null) recognise(here.onward().get(i), next);
      Tracing.Visit there = tracing.visit(next);
      if (there != null) recognise(there.arrival(), step);
      recogniseBeyond(next);
    }
  }

  private void recognise(Dealing link, Tracing.Step atFarEnd) {
    reached.put(farEnd(link), keyOf(atFarEnd));
    tags.put(keyOf(atFarEnd), link.otherTag());
  }

  private Key farEnd(Dealing link) {
    return link.peer() == directory.bank()
        ? new Key(link.peer(), false, tracing.pseudonym(link.other()))
        : new Key(link.peer(), true, link.otherTag());
  }

  private static Key keyOf(Tracing.Step step) {
    return new Key(step.bank(), false, step.pseudonym());
  }

  private void goOn(Tracing.Step step, Queue<Tracing.Step> open) {
    gaps.addAll(step.gaps());
    ways.computeIfAbsent(keyOf(step), _ -> new ArrayList<>()).add(step.pair());
    Tracing.Visit here = tracing.visit(step);
    for (int i = 0; i < step.onward().size(); i++) {
      Tracing.Branch branch = step.onward().get(i);
      if (nodes.size() == Flow.MOST_ACCOUNTS && !nodes.containsKey(keyOf(branch.next()))) {
        gaps.add(Gap.QUOTA);
        continue;
      }
      int next = node(keyOf(branch.next()));
      Dealing link = here == null ? null : here.onward().get(i);
      Tracing.Visit there = tracing.visit(branch.next());
      if (there != null) {
        link = there.arrival();
        name(keyOf(branch.next()), link.account());
      }
      join(node(keyOf(step)), next, branch.isIncoming(), link);
      open.add(branch.next());
    }
  }

  private int node(Key key) {
    return nodes.computeIfAbsent(key, _ -> nodes.size());
  }

  private void name(Key key, int account) {
    own.put(node(key), account);
    tags.put(key, directory.tag(account));
  }

  private void join(int near, int far, boolean isIncoming, @Nullable Dealing link) {
    pairs.putIfAbsent(
        isIncoming ? new Shapes.Pair(far, near) : new Shapes.Pair(near, far),
        Optional.ofNullable(link));
  }

  Set<Gap> gaps() {
    return gaps;
  }

  Collection<Integer> ownAccounts() {
    return own.values();
  }

  private List<Integer> banks() {
    return nodes.keySet().stream().map(Key::bank).toList();
  }

  /** Lasting hashes for each account: of its tag, if known here, and each pair that leads to it. */
  List<List<Long>> names() {
    return nodes.keySet().stream().map(this::names).toList();
  }

  private List<Long> names(Key key) {
    int bank = spec.numberOf(key.bank);
    List<Long> names = new ArrayList<>();
    if (tags.get(key) instanceof Integer tag) names.add(Hashing.mix(bank, 1, tag));
    ways.getOrDefault(key, List.of()).forEach(way -> names.add(Hashing.mix(bank, 0, way)));
    return names.stream().distinct().toList();
  }

  /** Its score is the logarithm of its account's largest link. */
  Flow asFlow() {
    List<Integer> banks = banks();
    return new Flow(
        FlowList.WATCHED,
        Shapes.of(banks.size(), pairs.keySet()),
        IntStream.range(0, spec.banks().size())
            .mapToObj(bank -> (long) Collections.frequency(banks, bank))
            .toList(),
        pairs.size(),
        (int)
            pairs.keySet().stream()
                .filter(p -> !banks.get(p.from()).equals(banks.get(p.to())))
                .count(),
        0,
        Scoring.points(StrictMath.log(2) * (largest - Sizes.of(1)) / Sizes.STEPS_A_DOUBLING));
  }

  FlowCase asCase(Map<Integer, String> ids, PairDays days) {
    List<FlowCase.Node> named = new ArrayList<>();
    for (int bank : banks()) {
      Integer account = own.get(named.size());
      named.add(
          new FlowCase.Node(spec.banks().get(bank), account == null ? null : ids.get(account)));
    }
    List<FlowCase.Arrow> arrows = new ArrayList<>();
    pairs.forEach((pair, link) ->
        arrows.add(
            new FlowCase.Arrow(
                pair.from(),
                pair.to(),
                link.map(one -> days.readPayments(new ByteReader(one.payments())))
                    .orElse(List.of()))));
    return new FlowCase(named, arrows);
  }
}
