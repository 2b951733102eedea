package org.crosscut.lab.scams;

import static org.crosscut.lab.scams.Scams.DAY;
import static org.crosscut.lab.scams.Scams.DAYS;
import static org.crosscut.lab.scams.Scams.HOUR;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.lab.scams.Scams.Row;

/**
 * Honest payments, with those that look most like a mule's: wages that leave again as rent, savings
 * that are swept, a loan that is spent within hours, and businesses that pay as they are paid.
 *
 * <p>The first hundredth of the accounts are merchants, and the next twentieth small businesses. A
 * tenth of the people are dormant.
 */
final class Everyday {
  final List<Row> rows = new ArrayList<>();
  private final int accounts;
  private final int merchants;
  private final int people;
  private final SplittableRandom random;

  Everyday(int accounts, double rate, SplittableRandom random) {
    this.accounts = accounts;
    this.random = random;
    merchants = accounts / 100;
    people = merchants + accounts / 20;
    for (int account = 0; account < accounts; account++) {
      if (account < merchants) trade(account, 10 * rate, 60, 300);
      else if (account < people) runBusiness(account, rate);
      else if (account % 10 != 0) live(account, rate);
    }
    for (int at = 0, made = rows.size(); at < made; at++) passOn(rows.get(at));
  }

  int merchant(SplittableRandom from) {
    return (int) (merchants * Math.pow(from.nextDouble(), 3));
  }

  int business(SplittableRandom from) {
    return from.nextInt(merchants, people);
  }

  int person(SplittableRandom from) {
    return from.nextInt(people, accounts);
  }

  int dormant(SplittableRandom from) {
    return from.nextInt(people / 10 + 1, accounts / 10) * 10;
  }

  boolean isMerchant(int account) {
    return account < merchants;
  }

  static double logNormal(SplittableRandom from, double median, double sigma) {
    return median * Math.exp(sigma * from.nextGaussian());
  }

  /** Returns the row, which is left out if it is beyond the last day or pays the payer. */
  Row pay(int payer, int payee, double second, double amount) {
    // Midnight would stand for no time at all.
    int at = (int) second + ((int) second % DAY == 0 ? 1 : 0);
    Row row = new Row(rows.size(), payer, payee, at, Math.max(1, Math.round(100 * amount)));
    if (payer == payee || second < 0 || second >= DAYS * DAY)
      return new Row(-1, payer, payee, at, 0);
    rows.add(row);
    return row;
  }

  private int anyone() {
    double kind = random.nextDouble();
    return kind < 0.55 ? merchant(random) : kind < 0.7 ? business(random) : person(random);
  }

  private double moment() {
    return random.nextInt(DAYS) * DAY
        + Math.floorMod((int) random.nextGaussian(14 * HOUR, 4 * HOUR), DAY);
  }

  /** Six payments in seven go to a regular payee, in roughly its usual amount. */
  private void trade(int account, double rate, int regulars, double usualAmount) {
    double scale = logNormal(random, usualAmount, 0.6);
    int[] payees = new int[regulars];
    double[] usual = new double[regulars];
    for (int at = 0; at < regulars; at++) {
      payees[at] = anyone();
      usual[at] = logNormal(random, scale, 1.1);
    }
    for (long left = Math.round(logNormal(random, 0.75 * rate * DAYS, 0.75)); left > 0; left--) {
      int which = (int) (regulars * Math.pow(random.nextDouble(), 2));
      if (random.nextInt(7) == 0) {
        pay(account, anyone(), moment(), logNormal(random, 1.6 * scale, 1.5));
      } else {
        pay(account, payees[which], moment(), logNormal(random, usual[which], 0.5));
      }
    }
  }

  private void runBusiness(int account, double rate) {
    trade(account, rate, 20, 250);
    for (long left = Math.round(logNormal(random, DAYS, 0.7)); left > 0; left--) {
      pay(business(random), account, moment(), logNormal(random, 1200, 1.1));
    }
  }

  private void live(int account, double rate) {
    trade(account, rate, 14, 25);
    int period = random.nextInt(4) == 0 ? 7 : 30;
    double wage = logNormal(random, 85 * period, 0.5);
    int employer = random.nextBoolean() ? merchant(random) : business(random);
    int landlord = random.nextBoolean() ? person(random) : business(random);
    int savings = random.nextInt(3) == 0 ? person(random) : account;
    for (int day = random.nextInt(period); day < DAYS; day += period) {
      double paid = day * DAY + random.nextDouble(5 * HOUR, 10 * HOUR);
      pay(employer, account, paid, wage);
      pay(account, landlord, paid + logNormal(random, DAY, 1), 0.35 * wage);
      pay(account, savings, paid + logNormal(random, 3 * HOUR, 1.5), 0.2 * wage);
    }
  }

  private void passOn(Row row) {
    if (row.cents() < 50_000 || isMerchant(row.payee()) || random.nextInt(10) != 0) return;
    double second = row.second() + logNormal(random, 8 * HOUR, 1.5);
    pay(row.payee(), anyone(), second, row.cents() / 100.0 * random.nextDouble(0.5, 1));
  }
}
