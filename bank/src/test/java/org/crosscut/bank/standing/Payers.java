package org.crosscut.bank.standing;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Makes up a bank's payments, in communities. Some are repeated, paid back, reversed in part or
 * whole, corrected, booked late or ahead, or of amounts that fit no word.
 */
final class Payers {
  private static final int COMMUNITIES = 16;

  private record Row(int payer, int bank, int payee, BigDecimal amount, LocalDate day, String id) {
    @Override
    public String toString() {
      String banks =
          "%s,x%d,%s,x%d".formatted(Voter.nameOf(Voter.SELF), payer, Voter.nameOf(bank), payee);
      return banks + "," + amount.toPlainString() + "," + day + "," + id;
    }
  }

  /** The accounts in use are so many from the first. */
  int first;

  int accounts = 2400;

  /** Which accounts are in one community: those that are equal modulo this. */
  int communities = COMMUNITIES;

  /** Whether all payees are at the payers' bank. */
  boolean isLocal;

  private final Random random;
  private final Voter voter;
  private final List<Row> sent = new ArrayList<>();

  Payers(Random random, Voter voter) {
    this.random = random;
    this.voter = voter;
  }

  void pay(int count) {
    List<Row> rows = new ArrayList<>();
    int before = sent.size();
    for (int i = 0; i < count; i++) {
      Row row = next(before);
      rows.add(row);
      sent.add(row);
    }
    voter.post(rows.stream().map(Row::toString).toList());
  }

  /** Changes the accounts, amount and day of a few of the last rows. */
  void correct(int count) {
    for (int i = 0; i < count; i++) {
      Row old = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 2000)));
      if (old.amount.signum() <= 0 || !voter.members().contains(old.bank)) continue;
      Row other = fresh();
      Row row =
          random.nextBoolean()
              ? new Row(old.payer, old.bank, old.payee, other.amount, old.day, old.id)
              : new Row(other.payer, other.bank, other.payee, old.amount, other.day, old.id);
      voter.post(List.of(row.toString()));
    }
  }

  private Row next(int known) {
    Row row = fresh();
    if (known == 0 || random.nextInt(5) > 0) return row;
    Row old = sent.get(known - 1 - random.nextInt(Math.min(known, 20_000)));
    if (!voter.members().contains(old.bank)) return row;
    BigDecimal amount =
        switch (random.nextInt(5)) {
          case 0 -> old.amount.negate();
          case 1 -> row.amount.negate();
          default -> row.amount;
        };
    return old.bank == Voter.SELF && random.nextInt(3) == 0
        ? new Row(old.payee, old.bank, old.payer, row.amount, row.day, row.id)
        : new Row(old.payer, old.bank, old.payee, amount, row.day, row.id);
  }

  private Row fresh() {
    int payer = first + random.nextInt(accounts);
    int payee = first + random.nextInt(accounts);
    if (random.nextInt(10) > 0) payee += Math.floorMod(payer - payee, communities);
    List<Integer> members = voter.members();
    int bank =
        isLocal || random.nextInt(4) > 0 ? Voter.SELF : members.get(random.nextInt(members.size()));
    int back = random.nextInt(20) > 0 ? 0 : random.nextInt(-2, 3);
    LocalDate day = LocalDate.ofInstant(voter.now, ZoneOffset.UTC).minusDays(back);
    // Other banks have fewer accounts, so that most ghosts are old ones.
    int account = bank == Voter.SELF ? payee : first + (payee - first) % 640;
    return new Row(payer, bank, account, amount(), day, "T" + sent.size());
  }

  private BigDecimal amount() {
    return switch (random.nextInt(300)) {
      case 0 -> new BigDecimal("123456789012345678901234.5");
      case 1 -> BigDecimal.valueOf(random.nextLong(1, 1L << 50), 2);
      case 2 -> BigDecimal.valueOf(random.nextInt(1, 100), random.nextInt(15));
      default -> BigDecimal.valueOf(random.nextInt(1, 500_000), 2).stripTrailingZeros();
    };
  }
}
