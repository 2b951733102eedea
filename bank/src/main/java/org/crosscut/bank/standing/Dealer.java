package org.crosscut.bank.standing;

import java.util.function.IntPredicate;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Tail;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Tally;

/**
 * One thread's way from sums between ids to the bags of some tiles. A record there has a
 * <em>key</em>, a {@linkplain SumWords word} and, if there is room, the {@link #ids}. A key is the
 * entry's {@link Tile#order} above a bit that is 0 if its near end pays.
 */
abstract class Dealer implements Tail.Visitor {
  /** The cache's misses for so many vertices overlap. */
  private static final int BATCH = 1 << 11;

  private final Tiles tiles;
  private final boolean[] isWanted;
  private final int[] vertexOfId;
  private final SumWords words;
  private final Bags.Filler filler;
  private final int[] payers = new int[BATCH];
  private final int[] payees = new int[BATCH];
  private final int[] from = new int[BATCH];
  private final int[] to = new int[BATCH];
  private final long[] sums = new long[BATCH];
  private int size;

  Dealer(Tiles tiles, IntPredicate wanted, int[] vertexOfId, SumWords words, Bags byTile) {
    this.tiles = tiles;
    this.isWanted = new boolean[tiles.count()];
    for (int tile = 0; tile < isWanted.length; tile++) isWanted[tile] = wanted.test(tile);
    this.vertexOfId = vertexOfId;
    this.words = words;
    this.filler = byTile.new Filler(tiles.count());
  }

  /** The payer above the payee. */
  static long ids(int payer, int payee) {
    return (long) payer << Integer.SIZE | payee;
  }

  static int payer(long ids) {
    return (int) (ids >>> Integer.SIZE);
  }

  static int payee(long ids) {
    return (int) ids;
  }

  /** Whether a sum may go to its tiles, if both of its ends have vertices. */
  boolean takes(long word) {
    return true;
  }

  /** Hears of each other one. */
  abstract void loose(long ids, long word);

  /** Hears of each sum that has gone to its payer's tile. */
  void paidFromHere(int payer, int payee, long word) {}

  @Override
  public final void add(int payer, int payee, Decimal sum, long tally) {
    add(payer, payee, words.pack(sum, Tally.net(tally)));
  }

  final void add(int payer, int payee, long word) {
    payers[size] = payer;
    payees[size] = payee;
    sums[size++] = word;
    if (size == BATCH) deal();
  }

  /** Call it after the last sum. */
  void flush() {
    deal();
    filler.flush();
  }

  private void deal() {
    Columns.lookUp(size, vertexOfId, payers, from);
    Columns.lookUp(size, vertexOfId, payees, to);
    for (int i = 0; i < size; i++) {
      int u = from[i];
      int v = to[i];
      long ids = ids(payers[i], payees[i]);
      if ((u | v) < 0 || !takes(sums[i])) {
        loose(ids, sums[i]);
        continue;
      }
      int ofU = tiles.tileOf(u);
      int ofV = tiles.tileOf(v);
      if (isWanted[ofU]) {
        int near = ofU == ofV ? Math.min(u, v) : u;
        long key = Tile.order(near, u ^ v ^ near) << 1 | (near - u) >>> 31;
        filler.add(ofU, key, sums[i], ids);
        paidFromHere(payers[i], payees[i], sums[i]);
      }
      if (ofU != ofV && isWanted[ofV]) filler.add(ofV, Tile.order(v, u) << 1 | 1, sums[i], ids);
    }
    size = 0;
  }
}
