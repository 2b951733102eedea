package org.crosscut.node.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.ledger.LocalLedger;

/**
 * The transfers of a {@link Rehearsal}: uneven activity and amounts, leaves, rings, some lost
 * mirrors and some booking dates, because a branch that it never took would be compiled out.
 */
final class MadeUpPayments {
  static final int RINGS = 6;

  private static final int ACCOUNTS = 18_000;
  private static final int TRANSFERS_AN_ACCOUNT = 15;
  private static final int DATED_AN_ACCOUNT = 3;
  private static final String DATED_HEADER =
      "from_bank,from_account,to_bank,to_account,amount,booking_date\n";
  private static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);
  private static final int DAYS = 60;

  private final SplittableRandom random = new SplittableRandom(0);
  private final List<LocalLedger> ledgers;
  private final List<String> banks;
  private final int communities;

  private MadeUpPayments(List<LocalLedger> ledgers, List<String> banks, int communities) {
    this.ledgers = ledgers;
    this.banks = banks;
    this.communities = communities;
  }

  /** {@code communities} is a multiple of the number of banks, so that each has a home. */
  static void fill(List<LocalLedger> ledgers, List<String> banks, int communities) {
    MadeUpPayments payments = new MadeUpPayments(ledgers, banks, communities);
    for (int transfer = 0; transfer < TRANSFERS_AN_ACCOUNT * ACCOUNTS; transfer++) {
      payments.addOrdinary(transfer);
    }
    for (int ring = 0; ring < RINGS; ring++) {
      payments.addRing();
    }
    payments.addDated();
  }

  /** Without these, no bank would search for flows. */
  private void addDated() {
    List<StringBuilder> batches = banks.stream().map(_ -> new StringBuilder(DATED_HEADER)).toList();
    for (int transfer = 0; transfer < DATED_AN_ACCOUNT * ACCOUNTS; transfer++) {
      int community = random.nextInt(communities);
      int payer = member(community);
      int payee = member(community);
      String amount = Integer.toString(1 + (int) Math.exp(3.5 + 1.5 * random.nextGaussian()));
      String day = FIRST_DAY.plusDays(random.nextInt(DAYS)).toString();
      String row = String.join(",", fields(payer), fields(payee), amount, day) + "\n";
      batches.get(bank(payer)).append(row);
      if (bank(payee) != bank(payer)) batches.get(bank(payee)).append(row);
    }
    for (int bank = 0; bank < banks.size(); bank++) {
      var _ = ledgers.get(bank).addCsv(batches.get(bank).toString().getBytes(UTF_8));
    }
  }

  private String fields(int account) {
    return banks.get(bank(account)) + ",ACCOUNT" + account;
  }

  private void addOrdinary(int transfer) {
    int community = random.nextInt(communities);
    int other = random.nextInt(5) == 0 ? random.nextInt(communities) : community;
    int payee = random.nextInt(300) == 0 ? ACCOUNTS + transfer : member(other);
    pay(member(community), payee, Math.exp(8 + 1.5 * random.nextGaussian()));
  }

  private void addRing() {
    int first = random.nextInt(ACCOUNTS / 2, ACCOUNTS - 100);
    int size = random.nextInt(6, 60);
    for (int member = 0; member < size; member++) {
      pay(first + member, first + (member + 1) % size, random.nextDouble(2e6, 3e6));
    }
  }

  /** Accounts are dealt to communities in turn, and the low ones are far busier. */
  private int member(int community) {
    return community
        + communities * (int) (Math.pow(random.nextDouble(), 2) * ACCOUNTS / communities);
  }

  private void pay(int payer, int payee, double cents) {
    String amount = (long) cents / 100 + "." + (long) cents % 100;
    boolean mirrorLost = bank(payer) == 0 && random.nextInt(50) == 0;
    for (int bank = 0; bank < (mirrorLost ? 1 : banks.size()); bank++) {
      ledgers
          .get(bank)
          .add(
              banks.get(bank(payer)),
              "ACCOUNT" + payer,
              banks.get(bank(payee)),
              "ACCOUNT" + payee,
              amount);
    }
  }

  private int bank(int account) {
    int away = account / communities % 20 == 19 ? 1 : 0;
    return (account + away) % banks.size();
  }
}
