package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.NamePage;

/**
 * The accounts that have a pair at a cut, and no vertex in its layout. Each belongs to the piece
 * that has most of its neighbours. An own account takes a spare vertex there, or in the next piece
 * that has one, so the hub cannot tell it from an old one. Ghosts get new tiles after the last,
 * since their vertices show nowhere.
 *
 * <p>Nothing depends on the order of the pairs.
 */
final class Newcomers {
  // Of a new tile.
  private static final int MOST_GHOSTS = 1 << 17;
  private static final int MOST_ENDS = 1 << 21;

  private final int bank;
  private final Plan plan;
  private final int[] pieceStarts;
  private final int[] vertexOfId;

  // By newcomer.
  private final int[] ids;
  private final int[] holder;

  /** Those of newcomer n go from {@code start[n]} to {@code start[n + 1]}, and are ids. */
  private final int[] neighbours;

  private final int[] start;

  /** The plan with the new tiles, and the new ghosts' banks. */
  @SuppressWarnings("ArrayRecordComponent")
  record Ghosts(Plan plan, byte[] banks) {}

  Newcomers(
      ShareSource source,
      Plan plan,
      int[] vertexOfId,
      List<EdgeList> loose,
      IntUnaryOperator known) {
    this.bank = source.bank();
    this.plan = plan;
    this.pieceStarts = plan.pieceStarts();
    this.vertexOfId = vertexOfId;
    BitSet isNew = new BitSet();
    for (EdgeList pairs : loose) {
      for (int i = 0; i < pairs.size(); i++) {
        if (vertexOfId[pairs.from()[i]] < 0) isNew.set(pairs.from()[i]);
        if (vertexOfId[pairs.to()[i]] < 0) isNew.set(pairs.to()[i]);
      }
    }
    this.ids = isNew.stream().toArray();
    this.holder = new int[ids.length];
    int[] pages = IntStream.of(ids).map(id -> id / NamePage.ACCOUNTS).distinct().toArray();
    var _ = Parallel.mapWithWaits(pages.length, i -> name(source, pages[i], known));
    this.start = new int[ids.length + 1];
    // Until the rows are made, a newcomer's entry has its number.
    for (int n = 0; n < ids.length; n++) vertexOfId[ids[n]] = ~n;
    List<long[]> ends = Parallel.map(loose.size(), list -> ends(loose.get(list)));
    for (int id : ids) vertexOfId[id] = -1;
    for (long[] some : ends) {
      for (long end : some) start[(int) (end >>> Integer.SIZE)]++;
    }
    this.neighbours = new int[Counts.toStartsInPlace(start)];
    int[] next = start.clone();
    for (long[] some : ends) {
      for (long end : some) neighbours[next[(int) (end >>> Integer.SIZE)]++] = (int) end;
    }
  }

  /** Returns whether it had to read the page. */
  private boolean name(ShareSource source, int page, IntUnaryOperator known) {
    ShareSource.Names names = null;
    int n = Indices.countBelow(ids, page * NamePage.ACCOUNTS);
    for (; n < ids.length && ids[n] / NamePage.ACCOUNTS == page; n++) {
      holder[n] = known.applyAsInt(ids[n]);
      if (holder[n] != ShareSource.NOBODY) continue;
      if (names == null) names = source.names(page);
      holder[n] = names.holder(ids[n]);
    }
    return names != null;
  }

  /** Each is a newcomer above a neighbour. Paying a stranger makes none. */
  private long[] ends(EdgeList pairs) {
    LongArrayList ends = new LongArrayList(pairs.size());
    for (int i = 0; i < pairs.size(); i++) {
      int payer = ~vertexOfId[pairs.from()[i]];
      int payee = ~vertexOfId[pairs.to()[i]];
      if (payee >= 0 && holder[payee] < 0) continue;
      if (payer >= 0) ends.add((long) payer << Integer.SIZE | pairs.to()[i]);
      if (payee >= 0) ends.add((long) payee << Integer.SIZE | pairs.from()[i]);
    }
    return ends.toLongArray();
  }

  /** Returns the part of the spares that they take. */
  double placeOwn() {
    int[] own = Indices.where(ids.length, n -> holder[n] == bank && start[n] < start[n + 1]);
    if (own.length == 0) return 0;
    int[] spares = plan.spares();
    if (own.length > spares.length) throw new Places.Outgrown();
    int[] piece = sortByPiece(own);
    BitSet isTaken = new BitSet(spares.length);
    int next = 0;
    int again = 0;
    for (int n : own) {
      next = Math.max(next, Indices.countBelow(spares, pieceStarts[piece[n]]));
      if (next == spares.length) again = isTaken.nextClearBit(again);
      int spare = next < spares.length ? next++ : again;
      isTaken.set(spare);
      vertexOfId[ids[n]] = spares[spare];
    }
    return (double) own.length / spares.length;
  }

  /** After the own ones, which may be their only payers. */
  Ghosts placeGhosts() {
    int[] ghosts = Indices.where(ids.length, n -> holder[n] >= 0 && holder[n] != bank);
    int[] piece = sortByPiece(ghosts);
    Tiles tiles = plan.tiles(Team.SOLO);
    byte[] banks = new byte[ghosts.length];
    Plan grown = plan;
    for (int first = 0, end = 0; first < ghosts.length; first = end) {
      int district = districtOf(tiles, piece[ghosts[first]]);
      for (long load = 0;
          end < ghosts.length
              && end - first < MOST_GHOSTS
              && load < MOST_ENDS
              && districtOf(tiles, piece[ghosts[end]]) == district;
          end++) {
        int n = ghosts[end];
        load += start[n + 1] - start[n];
        vertexOfId[ids[n]] = plan.vertices() + end;
        banks[end] = (byte) holder[n];
      }
      grown = grown.withTile(end - first, district);
    }
    return new Ghosts(grown, banks);
  }

  private int districtOf(Tiles tiles, int piece) {
    return plan.districtOfTile()[tiles.tileOf(pieceStarts[piece])];
  }

  /** Puts some in order of their pieces and then of their ids. Returns the pieces by newcomer. */
  private int[] sortByPiece(int[] some) {
    int[] piece = new int[ids.length];
    Parallel.forRange(
        some.length,
        1 << 12,
        (from, to) -> {
          IntArrayList votes = new IntArrayList();
          for (int i = from; i < to; i++) piece[some[i]] = choosePiece(some[i], votes);
        });
    int[] starts = new int[pieceStarts.length];
    for (int n : some) starts[piece[n]]++;
    Counts.toStartsInPlace(starts);
    int[] next = starts.clone();
    for (int n : some.clone()) some[next[piece[n]]++] = n;
    return piece;
  }

  /** One with no placed neighbour in the bank goes anywhere. */
  private int choosePiece(int n, IntArrayList votes) {
    votes.clear();
    for (int i = start[n]; i < start[n + 1]; i++) {
      int vertex = vertexOfId[neighbours[i]];
      if (vertex >= 0 && vertex < plan.own()) votes.add(pieceOf(vertex));
    }
    if (votes.isEmpty()) return pieceOf(Math.floorMod(Hashing.mix(0, ids[n]), plan.own()));
    int[] sorted = votes.elements();
    Arrays.sort(sorted, 0, votes.size());
    int best = 0;
    for (int first = 0, end = 0, most = 0; first < votes.size(); first = end) {
      while (end < votes.size() && sorted[end] == sorted[first]) end++;
      if (end - first > most) best = sorted[first];
      most = Math.max(most, end - first);
    }
    return best;
  }

  private int pieceOf(int vertex) {
    return Indices.countBelow(pieceStarts, vertex + 1) - 1;
  }
}
