package org.crosscut.bank.round.build;

import java.util.function.Function;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Hasher;

/**
 * All that workers are told of an account, in one number: 56 bits of the hash that orders
 * pseudonyms, above its <em>side</em>. That is 0 for the bank's own accounts, and else one more
 * than the account's bank. Whatever is drawn from badges is the same however ids were given out.
 */
public final class AccountHashes {
  private static final int SIDE_MASK = 0xff;

  private AccountHashes() {}

  /** Gives the badges of dictionary ids. */
  public static Function<int[], long[]> of(Accounts accounts, int bank, Hasher hasher) {
    return ids -> {
      long[] badges = accounts.hashes(ids, hasher);
      for (int i = 0; i < ids.length; i++) {
        int holder = accounts.bank(ids[i]);
        badges[i] = (badges[i] & ~SIDE_MASK) | (holder == bank ? 0 : 1 + holder);
      }
      return badges;
    };
  }

  static int side(long badge) {
    return (int) badge & SIDE_MASK;
  }

  /** 31 random bits, or -1 for an account of another bank. */
  static int tag(long badge) {
    return side(badge) == 0 ? (int) (badge >>> Byte.SIZE) & Integer.MAX_VALUE : -1;
  }
}
