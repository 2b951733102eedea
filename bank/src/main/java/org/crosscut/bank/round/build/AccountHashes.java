package org.crosscut.bank.round.build;

/**
 * All that the build knows of an account, in one number: 56 bits of the hash that orders its own
 * bank's pseudonyms, above its <em>side</em>. That is 0 for the bank's own accounts, and else one
 * more than the account's bank. Whatever is drawn from badges is the same however ids were given
 * out.
 */
public final class AccountHashes {
  private static final int SIDE_MASK = 0xff;

  private AccountHashes() {}

  /** For an account at the bank {@code holder}, as {@code bank} sees it. */
  public static long of(long orderHash, int holder, int bank) {
    return (orderHash & ~SIDE_MASK) | (holder == bank ? 0 : 1 + holder);
  }

  static int side(long badge) {
    return (int) badge & SIDE_MASK;
  }

  /** 31 random bits, or -1 for an account of another bank. */
  static int tag(long badge) {
    return side(badge) == 0 ? (int) (badge >>> Byte.SIZE) & Integer.MAX_VALUE : -1;
  }
}
