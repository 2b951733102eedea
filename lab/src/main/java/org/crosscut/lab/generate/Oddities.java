package org.crosscut.lab.generate;

import static org.crosscut.lab.generate.Dataset.UNPLANTED;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;

/** Structures that real payment graphs have and tidy ones lack, most added to a payments graph. */
final class Oddities {
  /** Above any community's or ring's number. */
  private static final int EXTRA_CLUSTER = 1_000_000;

  private Oddities() {}

  /** Gives the last bank, which must be empty, accounts of which nine pairs in ten deal. */
  static Dataset nearlyCompleteBank(Dataset base, int size) {
    int first = base.accounts();
    return base.withAccounts(size, _ -> base.banks() - 1, _ -> EXTRA_CLUSTER)
        .withFlow(
            (long) size * size,
            (pair, random, sink) -> {
              int payer = (int) (pair / size);
              int payee = (int) (pair % size);
              if (payer < payee && random.nextDouble() < 0.9) {
                pay(first + payer, first + payee, random, sink);
              }
            })
        .withFlow(
            10L * size,
            (index, random, sink) ->
                pay(first + (int) (index % size), random.nextInt(first), random, sink));
  }

  /** Accounts at two banks that deal densely with each other, and never inside their own bank. */
  static Dataset crossBankBlock(Dataset base, int side) {
    int first = base.accounts();
    return base.withAccounts(2 * side, index -> index / side, _ -> EXTRA_CLUSTER)
        .withFlow(
            (long) side * side,
            (pair, random, sink) -> {
              int left = first + (int) (pair / side);
              int right = first + side + (int) (pair % side);
              boolean rightwards = random.nextBoolean();
              pay(rightwards ? left : right, rightwards ? right : left, random, sink);
            })
        .withFlow(
            10L * side,
            (_, random, sink) ->
                payAcrossBanks(
                    base, random.nextInt(first), first + random.nextInt(side), 0, random, sink));
  }

  /** Accounts that never pay, and that one community pays from other banks. */
  static Dataset receiveOnly(Payments payments, int count) {
    Dataset base = payments.build();
    Communities communities = payments.communities();
    return base.withAccounts(
            count,
            index -> Math.floorMod(Hashing.mix(base.seed(), index), base.banks()),
            _ -> UNPLANTED)
        .withFlow(
            count,
            (index, random, sink) -> {
              int bank = Math.floorMod(Hashing.mix(base.seed(), index), base.banks());
              int community = communities.any(random);
              for (int left = 1 + random.nextInt(12); left > 0; left--) {
                int payer = communities.member(community, random);
                payAcrossBanks(base, payer, base.accounts() + (int) index, bank, random, sink);
              }
            });
  }

  /** Accounts that nine in ten of all others pay. */
  static Dataset processors(Dataset base, int count) {
    int customers = base.accounts();
    return base.withAccounts(count, index -> index % base.banks(), _ -> UNPLANTED)
        .withFlow(
            (long) count * customers,
            (index, random, sink) -> {
              if (random.nextDouble() < 0.9) {
                pay((int) (index / count), customers + (int) (index % count), random, sink);
              }
            });
  }

  /** Accounts with one to three counterparties, all in one community. */
  static Dataset leaves(Payments payments, int count) {
    Dataset base = payments.build();
    Communities communities = payments.communities();
    int[] anchor = new SplittableRandom(base.seed()).ints(count, 0, base.accounts()).toArray();
    return base.withAccounts(
            count, leaf -> base.bank(anchor[leaf]), leaf -> communities.of(anchor[leaf]))
        .withFlow(
            count,
            (leaf, random, sink) -> {
              int community = communities.of(anchor[(int) leaf]);
              for (int left = random.nextBoolean() ? 1 : random.nextInt(2, 4); left > 0; left--) {
                pay(
                    base.accounts() + (int) leaf,
                    communities.member(community, random),
                    random,
                    sink);
              }
            });
  }

  /** Chains that change bank every few links. Half dangle, and half return to the graph. */
  static Dataset chains(Dataset base, int count, int length) {
    int first = base.accounts();
    return base.withAccounts(count * length, index -> index / 7 % base.banks(), _ -> UNPLANTED)
        .withFlow(
            (long) count * length,
            (index, random, sink) -> {
              int account = first + (int) index;
              pay(index % length == 0 ? random.nextInt(first) : account - 1, account, random, sink);
              if (index % (2L * length) == length - 1) {
                pay(account, random.nextInt(first), random, sink);
              }
            });
  }

  /** Components of two to five accounts, of which some span banks. */
  static Dataset tinyComponents(Dataset base, int count) {
    int most = 5;
    return base.withAccounts(count * most, index -> index / 12 % base.banks(), _ -> UNPLANTED)
        .withFlow(
            count,
            (component, random, sink) -> {
              int first = base.accounts() + (int) component * most;
              for (int member = random.nextInt(1, most); member > 0; member--) {
                pay(first + member, first + random.nextInt(member), random, sink);
              }
            });
  }

  /** Accounts on a square that pay those nearby. Nine banks each serve a region. */
  static Dataset geography(int accounts, long transfers, long seed) {
    int side = (int) Math.sqrt(accounts);
    return new Dataset(9, new byte[0], _ -> UNPLANTED, Map.of(), List.of(), seed)
        .withAccounts(
            side * side, at -> at / side * 3 / side * 3 + at % side * 3 / side, _ -> UNPLANTED)
        .withFlow(
            transfers,
            (_, random, sink) -> {
              int payer = random.nextInt(side * side);
              int row =
                  Math.clamp(payer / side + Math.round(random.nextGaussian(0, 2)), 0, side - 1);
              int column =
                  Math.clamp(payer % side + Math.round(random.nextGaussian(0, 2)), 0, side - 1);
              pay(payer, row * side + column, random, sink);
            });
  }

  private static void payAcrossBanks(
      Dataset base, int payer, int payee, int payeeBank, SplittableRandom random, Flow.Sink sink) {
    if (base.bank(payer) != payeeBank) {
      pay(payer, payee, random, sink);
    }
  }

  private static void pay(int payer, int payee, SplittableRandom random, Flow.Sink sink) {
    sink.transfer(payer, payee, Amounts.USUAL.draw(random));
  }
}
