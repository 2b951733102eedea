package org.crosscut.bank.standing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.Ends;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.OrderedWriter;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.TileWriter;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Tail;
import org.crosscut.ledger.store.Decimal;

/**
 * Makes a range's tiles at a cut from what stands. First the <em>postings</em>, which are the tail
 * and the loose sums, are dealt to the tiles. Those with an end that has no vertex are summed by
 * pair, which shows the newcomers, and follow once these have vertices. Then each tile is merged.
 */
final class Fold implements AutoCloseable {
  private static final int BAGS_OF_LOOSE = 1 << 5;

  /** A prepared half, and its way to the cut. */
  record Half(Path folder, Head head, Tail tail) {
    ByteReader read(String file) {
      return Head.readPart(folder, head.stamp(), file);
    }
  }

  /** One bag's loose pairs with a positive sum, and the {@link SumWords} of those. */
  private record Totals(EdgeList pairs, LongArrayList sums) {}

  private final Team ranges;
  private final Places places;
  private final Weighting weights;
  private final SumWords words = new SumWords();
  private final Bags byTile = new Bags(3);
  private final Bags loose = new Bags(2);

  /** Of the pairs that reach no tile. Every range finds the same. */
  private final Residue outside = new Residue();

  Fold(Team ranges, Places places, Weighting weights) {
    this.ranges = ranges;
    this.places = places;
    this.weights = weights;
  }

  /** Needs each half that the range has tiles of, and at least one. Collective at its end. */
  Shares.Part run(List<Half> halves, Pairs.Watcher watcher) {
    Residue residue = new Residue();
    Tiles before = places.tiles(ranges);
    for (Half half : halves) {
      // Each has all loose pairs of the bank.
      deal(half, before, half == halves.getFirst());
      if (before.hasDistrict(half.head.half())) {
        residue.add(Residue.read(half.read(Head.residueFile(weights))));
      }
    }
    Tiles tiles = admit(Unplaced.read(halves.getFirst().read(Unplaced.FILE)));
    if (ranges.rank() == 0) residue.add(outside);
    long[] live = Bits.below(tiles.vertices());
    Pool<Merger> mergers = new Pool<>(() -> new Merger(halves, tiles, live));
    Pairs pairs =
        Pairs.write(tiles, (tile, out) -> mergers.use(each -> each.write(tile, out)), watcher);
    mergers.all().forEach(merger -> residue.add(merger.merge.changes));
    return new Shares.Part(pairs, places, live, residue);
  }

  private void deal(Half half, Tiles tiles, boolean keepsLoose) {
    IntPredicate wanted = t -> tiles.isMine(t) && Head.has(half.head.half(), tiles.districtOf(t));
    Pool<Dealer> dealers = new Pool<>(() -> new Postings(tiles, wanted, keepsLoose));
    int parts = half.tail.parts();
    var _ =
        Parallel.mapWithWaits(
            parts + half.head.looseFiles(),
            part ->
                dealers.lend(dealer -> {
                  if (part < parts) half.tail.read(part, dealer);
                  else LooseSums.read(half.folder, half.head.stamp(), part - parts, dealer);
                  return part;
                }));
    dealers.all().forEach(Dealer::flush);
  }

  private final class Postings extends Dealer {
    private final boolean keepsLoose;
    private final Bags.Filler filler = loose.new Filler(BAGS_OF_LOOSE);

    Postings(Tiles tiles, IntPredicate wanted, boolean keepsLoose) {
      super(tiles, wanted, places.vertexOfId(), words, byTile);
      this.keepsLoose = keepsLoose;
    }

    @Override
    void loose(long ids, long word) {
      if (keepsLoose) filler.add((int) Hashing.mix(0, ids) & BAGS_OF_LOOSE - 1, ids, word, 0);
    }

    @Override
    void flush() {
      super.flush();
      filler.flush();
    }
  }

  /** Gives the newcomers vertices, and deals their pairs. Returns the tiles with theirs. */
  private Tiles admit(Unplaced unplaced) {
    Pool<Bags.Sorted> sorters = new Pool<>(() -> loose.new Sorted());
    List<Totals> totals =
        Parallel.map(BAGS_OF_LOOSE, bag -> sorters.lend(sorted -> total(bag, sorted)));
    var _ = places.admit(totals.stream().map(Totals::pairs).toList(), unplaced::holder);
    Tiles tiles = places.tiles(ranges);
    Pool<Dealer> dealers = new Pool<>(() -> new OfNewcomers(tiles));
    Parallel.forEach(totals.size(), bag -> dealers.use(dealer -> deal(totals.get(bag), dealer)));
    dealers.all().forEach(Dealer::flush);
    return tiles;
  }

  private Totals total(int bag, Bags.Sorted sorted) {
    sorted.take(bag);
    Totals totals = new Totals(new EdgeList(), new LongArrayList());
    Decimal sum = new Decimal();
    Decimal part = new Decimal();
    for (int at = 0; at < sorted.size; ) {
      long ids = sorted.keys[at];
      long count = 0;
      for (sum.set(0, 0); sorted.keys[at] == ids; at++) {
        count += words.unpack(sorted.seconds[at], part);
        sum.add(part);
      }
      if (sum.signum() > 0) {
        totals.pairs.add(Dealer.payer(ids), Dealer.payee(ids), 1);
        totals.sums.add(words.pack(sum, count));
      } else if (count != 0) {
        synchronized (outside) {
          outside.addCancelled(Dealer.payee(ids), count);
        }
      }
    }
    return totals;
  }

  private static void deal(Totals totals, Dealer dealer) {
    for (int i = 0; i < totals.sums.size(); i++) {
      dealer.add(totals.pairs.from()[i], totals.pairs.to()[i], totals.sums.getLong(i));
    }
  }

  /** What is still loose pays a stranger. */
  private final class OfNewcomers extends Dealer {
    private final Residue strangers = new Residue();
    private final Decimal sum = new Decimal();

    OfNewcomers(Tiles tiles) {
      super(tiles, tiles::isMine, places.vertexOfId(), words, byTile);
    }

    @Override
    void loose(long ids, long word) {
      long count = words.unpack(word, sum);
      strangers.addStranger(payer(ids), payee(ids), TileMerge.weigh(weights, sum, count));
    }

    @Override
    void flush() {
      super.flush();
      outside.add(strangers);
    }
  }

  /** One thread's room. */
  private final class Merger {
    final TileMerge merge = new TileMerge(weights, words, byTile);
    private final List<Half> halves;
    private final List<TileFile> files;
    private final Tiles tiles;
    private final long[] live;

    Merger(List<Half> halves, Tiles tiles, long[] live) {
      this.halves = halves;
      this.files = halves.stream().map(d -> new TileFile(d.folder, d.head.stamp())).toList();
      this.tiles = tiles;
      this.live = live;
    }

    void write(int tile, TileWriter chunks) {
      Ends ends = new Ends(tiles.from(tile), tiles.to(tile));
      OrderedWriter out = new OrderedWriter(tiles, tile, chunks, ends::mark);
      merge.begin(tile, tiles.from(tile), tiles.to(tile));
      for (int i = 0; i < halves.size(); i++) {
        long[] bytes = halves.get(i).head.tileBytes();
        if (tile < bytes.length && bytes[tile] > 0) {
          files.get(i).read(tile, bytes[tile], sheet -> merge.add(sheet, out));
        }
      }
      merge.finish(out);
      ends.addTo(live);
    }
  }

  @Override
  public void close() {
    byTile.close();
    loose.close();
  }
}
