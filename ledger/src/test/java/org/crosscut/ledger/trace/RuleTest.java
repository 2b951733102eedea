package org.crosscut.ledger.trace;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One account, which 5,000 reaches at minute 0. */
class RuleTest {
  private static final long NOON = 20_000L * Payment.DAY_SECONDS + 43_200;
  private static final int DAY = 1440;

  private final List<Payment> in = new ArrayList<>();
  private final List<Payment> out = new ArrayList<>();
  private final List<Payment> reached = new ArrayList<>();
  private final Set<Long> traced = new HashSet<>();
  private double scale = 1;
  private String precision = "second";

  private Payment payment(String payer, String payee, double amount, long minute) {
    long second = NOON + 60 * minute;
    return new Payment(
        in.size() + out.size(),
        new Party(0, payer, 0),
        new Party(0, payee, 0),
        BigDecimal.valueOf(amount * scale),
        precision.equals("none") ? Payment.NO_DAY : (int) (second / Payment.DAY_SECONDS),
        precision.equals("second") ? (int) (second % Payment.DAY_SECONDS) : Payment.NO_TIME);
  }

  private void gets(String payer, double amount, long minute) {
    in.add(payment(payer, "me", amount, minute));
  }

  private void steals(double amount, long minute) {
    gets("victim", amount, minute);
    reached.add(in.getLast());
  }

  private void pays(String payee, double amount, long minute) {
    out.add(payment("me", payee, amount, minute));
  }

  private void lives() {
    for (int day = -14; day < 3; day++) {
      pays("grocer", 120 + day, day * DAY + 15);
      pays("shop" + day, 40, day * DAY + 200);
    }
  }

  private Statement statement() {
    in.sort(Payment.OLDEST_FIRST);
    out.sort(Payment.OLDEST_FIRST);
    return new Statement("me", in, out, true, true);
  }

  private Outcome outcome() {
    return Rule.DEFAULT.follow(statement(), reached, 2, traced);
  }

  private static List<String> payees(Outcome outcome) {
    return outcome.followed().stream().map(one -> one.payee().account()).toList();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 1, 1e9})
  void allPartsOfASplitAreFollowedInAnyCurrency(double currency) {
    scale = currency;
    lives();
    pays("early", 4000, -30);
    steals(5000, 0);
    pays("a", 2500, 20);
    assertEquals(List.of("a"), payees(outcome()));
    pays("b", 400, 22);
    pays("c", 1900, 31);
    pays("afterwards", 900, 2 * DAY);
    assertEquals(List.of("a", "b", "c"), payees(outcome()));
    assertEquals(3, outcome().omitted().get(Omission.SMALL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "day", "none"})
  void anAccountWithNoPastIsFollowedAtAnyPrecision(String kept) {
    precision = kept;
    steals(5000, 0);
    pays("a", 2400, 0);
    pays("b", 2500, 0);
    assertEquals(List.of("a", "b"), payees(outcome()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, DAY, 3 * DAY, 6 * DAY})
  void moneyThatWaitsIsFollowedForAWeek(int minutes) {
    steals(5000, 0);
    pays("a", 4800, minutes);
    pays("late", 700, 8 * DAY);
    assertEquals(
        new Outcome(List.of(out.getFirst()), Map.of(Omission.LATE, 1), NOON + 7 * 86_400),
        outcome());
  }

  @Test
  void otherVictimsMoneyMayJoinIt() {
    lives();
    gets("another", 9000, -50);
    steals(5000, 0);
    gets("third", 7000, 10);
    pays("a", 10_000, 40);
    pays("b", 10_000, 45);
    assertEquals(List.of("a", "b"), payees(outcome()));
  }

  @Test
  void moreOfTheSameTraceArmsItAgain() {
    lives();
    steals(5000, 0);
    pays("a", 4900, 5);
    steals(2000, DAY);
    pays("b", 1900, DAY + 5);
    assertEquals(List.of("a", "b"), payees(outcome()));
  }

  @Test
  void aDailySupplierIsNotFollowed() {
    for (int day = -14; day < 3; day++) pays("supplier", 2000 + 50 * day, day * DAY + 300);
    steals(5000, 0);
    assertEquals(List.of(), payees(outcome()));
    assertEquals(Map.of(Omission.USUAL, 3), outcome().omitted());
  }

  @Test
  void aMerchantEndsIt() {
    for (int customer = 0; customer < 100; customer++) gets("c" + customer, 3000, -customer);
    steals(5000, 0);
    pays("a", 4900, 5);
    assertEquals(new Outcome(List.of(), Map.of(Omission.BUSY, 1), NOON + 7 * 86_400), outcome());
  }

  @Test
  void anAccountThatManyOfItsPayersReportIsNoMerchant() {
    for (int victim = 0; victim < 100; victim++) gets("v" + victim, 3000, -victim);
    in.stream().limit(9).forEach(one -> traced.add(one.key()));
    long tenth = in.getLast().key();
    steals(5000, 0);
    pays("a", 290_000, 5);
    assertEquals(List.of(), payees(outcome()));
    traced.add(tenth);
    assertEquals(List.of("a"), payees(outcome()));
  }

  @Test
  void manyEqualPaymentsSinceTheStartAreNoHabit() {
    for (int part = 0; part < 20; part++) pays("p" + part, 990, part);
    assertEquals(out, Rule.DEFAULT.start(statement(), NOON).followed());
  }

  @Test
  void aStartFromAnAccountFollowsWhatIsUnusualSinceThen() {
    lives();
    pays("before", 7000, -10);
    pays("a", 3000, 10);
    pays("b", 800, 2 * DAY);
    assertEquals(List.of("a", "b"), payees(Rule.DEFAULT.start(statement(), NOON)));
  }
}
