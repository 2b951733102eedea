package org.crosscut.lab.scams;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.lab.scams.Scams.Row;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Rule;
import org.crosscut.ledger.trace.Statement;

/** Traces as banks would follow them, with statements made in memory. Any thread may trace. */
public final class PaperTraces {
  /** As many payments as a trace may have in a row, the reported one included. */
  private static final int MOST_HOPS = 7;

  private static final int MOST_LISTED = 4096;
  private static final int MANY = 1000;

  /** A look at an account, at the moment when it has news. */
  private record Look(long second, int account) {}

  private final List<List<Payment>> ins;
  private final List<List<Payment>> outs;
  private final boolean hasTimes;

  /**
   * @param hasTimes if not, a pair's rows of one day are one payment
   */
  public PaperTraces(int accounts, List<Row> rows, boolean hasTimes) {
    this.hasTimes = hasTimes;
    ins = Stream.<List<Payment>>generate(ArrayList::new).limit(accounts).toList();
    outs = Stream.<List<Payment>>generate(ArrayList::new).limit(accounts).toList();
    Party[] parties = new Party[accounts];
    Arrays.setAll(parties, account -> new Party(0, "", account));
    Map<Long, Payment> payments = new LinkedHashMap<>();
    for (Row row : rows) {
      Payment payment =
          new Payment(
              keyOf(row),
              parties[row.payer()],
              parties[row.payee()],
              BigDecimal.valueOf(row.cents(), 2),
              row.second() / Scams.DAY,
              hasTimes ? row.second() % Scams.DAY : Payment.NO_TIME);
      payments.merge(payment.key(), payment, PaperTraces::sum);
    }
    for (Payment payment : payments.values()) {
      outs.get(payment.payer().tag()).add(payment);
      ins.get(payment.payee().tag()).add(payment);
    }
  }

  private long keyOf(Row row) {
    return hasTimes
        ? row.id()
        : ((long) row.payer() * ins.size() + row.payee()) * 1000 + row.second() / Scams.DAY;
  }

  private static Payment sum(Payment one, Payment other) {
    BigDecimal amount = one.amount().add(other.amount());
    return new Payment(one.key(), one.payer(), one.payee(), amount, one.day(), one.second());
  }

  /**
   * The accounts that are alerted in the end. From the report on, the rule is asked again at each
   * payment of an alerted account that is not tiny, and sees no later one.
   */
  public Set<Integer> trace(Rule rule, Row reported, long reportedAfterSeconds) {
    Map<Integer, List<Payment>> reached = new HashMap<>();
    Map<Integer, Integer> hops = new HashMap<>();
    Set<Long> followed = new HashSet<>(Set.of(keyOf(reported)));
    Set<Look> planned = new HashSet<>();
    PriorityQueue<Look> looks = new PriorityQueue<>(Comparator.comparingLong(Look::second));
    Payment first =
        outs.get(reported.payer()).stream()
            .filter(payment -> payment.key() == keyOf(reported))
            .findFirst()
            .orElseThrow();
    reached.put(reported.payee(), new ArrayList<>(List.of(first)));
    hops.put(reported.payee(), 0);
    looks.add(new Look(first.latest() + reportedAfterSeconds, reported.payee()));
    for (Look look = looks.poll(); look != null; look = looks.poll()) {
      int hop = hops.getOrDefault(look.account, 0);
      if (hop + 1 >= MOST_HOPS) continue;
      var outcome =
          rule.follow(
              statement(look), reached.getOrDefault(look.account, List.of()), hop, Set.of());
      for (Payment payment : outcome.followed()) {
        if (!followed.add(payment.key())) continue;
        int payee = payment.payee().tag();
        reached.computeIfAbsent(payee, _ -> new ArrayList<>()).add(payment);
        hops.merge(payee, hop + 1, Math::min);
        looks.add(new Look(look.second, payee));
      }
      // A bank lets a busy account rest, too.
      long now =
          look.second
              + (outs.get(look.account).size() + ins.get(look.account).size() > MANY
                  ? Scams.DAY
                  : 0);
      int account = look.account;
      double least =
          Objects.requireNonNull(reached.get(account)).getFirst().amount().doubleValue() / 50;
      outs.get(account).stream()
          .filter(payment -> payment.latest() > now && payment.earliest() <= outcome.armedUntil())
          .filter(payment -> payment.amount().doubleValue() >= least)
          .findFirst()
          .map(payment -> new Look(payment.latest(), account))
          .filter(planned::add)
          .ifPresent(looks::add);
    }
    return reached.keySet();
  }

  private Statement statement(Look look) {
    List<Payment> in = upTo(ins.get(look.account), look.second);
    List<Payment> out = upTo(outs.get(look.account), look.second);
    return new Statement(
        "", newest(in), newest(out), in.size() <= MOST_LISTED, out.size() <= MOST_LISTED);
  }

  private static List<Payment> upTo(List<Payment> all, long second) {
    return all.stream().takeWhile(payment -> payment.latest() <= second).toList();
  }

  private static List<Payment> newest(List<Payment> all) {
    return all.subList(Math.max(0, all.size() - MOST_LISTED), all.size());
  }
}
