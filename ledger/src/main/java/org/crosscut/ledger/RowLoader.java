package org.crosscut.ledger;

import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.PairStore;

/**
 * The apply thread's inner loop: numbers the accounts in a {@link Batch}'s rows and adds the
 * amounts to the store. It works in blocks because the dictionary is much faster that way.
 */
final class RowLoader {
  private static final int BLOCK_ROWS = 1 << 15;

  private final int self;
  private final Dictionary accounts;
  private final PairStore pairs;
  private final int[] payerBanks = new int[BLOCK_ROWS];
  private final int[] payers = new int[BLOCK_ROWS];
  private final Decimal[] amounts =
      Stream.generate(Decimal::new).limit(BLOCK_ROWS).toArray(Decimal[]::new);

  /** The start and end of each account: two for an owned row, and the payee for a mirror. */
  private final int[] ranges = new int[4 * BLOCK_ROWS];

  RowLoader(int self, Dictionary accounts, PairStore pairs) {
    this.self = self;
    this.accounts = accounts;
    this.pairs = pairs;
  }

  void load(byte[] rows) {
    ByteReader in = new ByteReader(rows);
    while (in.remaining() > 0) {
      loadBlock(rows, in);
    }
  }

  private void loadBlock(byte[] rows, ByteReader in) {
    int rowCount = 0;
    int named = 0;
    for (; rowCount < BLOCK_ROWS && in.remaining() > 0; rowCount++) {
      readAccount(in, named);
      payerBanks[rowCount] = rows[ranges[2 * named]];
      if (payerBanks[rowCount] == self) {
        named++;
      } else {
        payers[rowCount] = Mirrors.payer(rows, ranges[2 * named] + 1, ranges[2 * named + 1]);
      }
      readAccount(in, named++);
      amounts[rowCount].read(in);
    }
    int[] ids = accounts.internAll(rows, ranges, named);
    for (int row = 0, next = 0; row < rowCount; row++) {
      if (payerBanks[row] == self) {
        Shards.addOwned(pairs, ids[next], ids[next + 1], amounts[row]);
        next += 2;
      } else {
        Shards.addMirror(pairs, payerBanks[row], payers[row], ids[next++], amounts[row]);
      }
    }
  }

  private void readAccount(ByteReader in, int index) {
    int length = in.readByte();
    ranges[2 * index] = in.position();
    in.skip(length);
    ranges[2 * index + 1] = in.position();
  }
}
