package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.crosscut.base.Hashing;
import org.crosscut.base.Pool;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.store.ByteHash;

/** A cut or a pin of the ledger, as a share is built from it. */
public final class LedgerSource implements ShareSource {
  /**
   * What is known of the accounts without reading them.
   *
   * @param key any secret, which orders the accounts. Both ranges must have the same.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Bank(List<Integer> members, int place, int accounts, long numbering, byte[] key) {}

  private final Bank bank;
  private final Weighting weights;
  private final ShardSource shards;
  private final IntFunction<byte[]> namePage;
  private final Pool<ShardReader> readers = new Pool<>(ShardReader::new);

  // By a bank's permanent number.
  private final int[] placeOf = new int[1 << Byte.SIZE];
  private final long[] seedOf = new long[placeOf.length];

  public LedgerSource(
      Bank bank, Weighting weights, ShardSource shards, IntFunction<byte[]> namePage) {
    this.bank = bank;
    this.weights = weights;
    this.shards = shards;
    this.namePage = namePage;
    Arrays.fill(placeOf, STRANGER);
    long seed = ByteHash.of(0, bank.key, 0, bank.key.length);
    for (int place = 0; place < bank.members.size(); place++) {
      placeOf[bank.members.get(place)] = place;
      seedOf[bank.members.get(place)] = Hashing.mix(seed, bank.members.get(place));
    }
  }

  @Override
  public List<Integer> members() {
    return bank.members;
  }

  @Override
  public int bank() {
    return bank.place;
  }

  @Override
  public int accounts() {
    return bank.accounts;
  }

  @Override
  public long numbering() {
    return bank.numbering;
  }

  @Override
  public Weighting weights() {
    return weights;
  }

  public ShardSource shards() {
    return shards;
  }

  @Override
  public Names names(int page) {
    NamePage names = new NamePage(namePage.apply(page));
    return new Names() {
      private int current = -1;
      private int end;

      @Override
      public int holder(int id) {
        moveTo(id);
        return end == 0 ? NOBODY : placeOf[names.bank()];
      }

      @Override
      public long hash(int id) {
        moveTo(id);
        return end == 0
            ? 0
            : ByteHash.of(seedOf[names.bank()], names.bytes(), NamePage.NAME_FROM, end);
      }

      private void moveTo(int id) {
        if (id != current) end = names.read(id - page * NamePage.ACCOUNTS);
        current = id;
      }
    };
  }

  @Override
  public void read(int shard, ShardReader.PairVisitor visitor) {
    readers.use(reader -> reader.forEachPair(shards.shard(shard), weights, visitor));
  }
}
