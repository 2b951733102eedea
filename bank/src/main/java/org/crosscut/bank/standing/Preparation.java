package org.crosscut.bank.standing;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.store.Decimal;

/** Reads a pin's settled sums once, and writes one half's files into an empty folder. */
final class Preparation {
  private static final Weighting[] WEIGHTINGS = Weighting.values();

  /** A new layout is due once the newcomers take this part of its room. */
  private static final double WORN_FROM = 0.5;

  /** Each takes 100 bytes of heap, here and in a fold. */
  private static final int PAIRS_A_WIDE_ONE = 50;

  /** Each takes 40 bytes of heap for every sum of a tile. */
  private static final int MOST_SORTERS = 4;

  private final Layout layout;
  private final int half;
  private final LedgerSource settled;
  private final Path folder;
  private final Places places;
  private final Tiles tiles;
  private final long mostWide;
  private final long stamp = ThreadLocalRandom.current().nextLong();
  private final SumWords words = new SumWords();
  private final AtomicInteger looseFiles = new AtomicInteger();
  private final AtomicLong loose = new AtomicLong();
  private final AtomicLong wide = new AtomicLong();

  Preparation(Layout layout, int half, LedgerSource settled, Path folder) {
    this.layout = layout;
    this.half = half;
    this.settled = settled;
    this.folder = folder;
    this.places = Head.copyLayout(layout, folder, stamp).open(settled);
    this.tiles = places.tiles(Team.SOLO);
    this.mostWide = layout.pairs() / PAIRS_A_WIDE_ONE;
  }

  /**
   * Writes the head last.
   *
   * @throws Places.Outgrown if a round could not use the layout
   */
  Head run(byte[] mark) {
    try (Bags byTile = new Bags(2)) {
      double room = read(byTile);
      List<TileFile.Size> sizes = write(byTile);
      long pairs = sizes.stream().mapToLong(TileFile.Size::pairs).sum();
      long inside = sizes.stream().mapToLong(TileFile.Size::inside).sum();
      boolean isWorn =
          room > WORN_FROM || layout.isWorn(district -> Head.has(half, district), pairs, inside);
      return finish(mark, isWorn, sizes.stream().mapToLong(TileFile.Size::bytes).toArray());
    } catch (TooWide _) {
      // Another layout would not help, so this counts as prepared.
      return finish(mark, false, new long[0]);
    }
  }

  private Head finish(byte[] mark, boolean isWorn, long[] tileBytes) {
    Head head =
        new Head(
            stamp,
            half,
            layout.name(),
            settled.numbering(),
            settled.members(),
            mark,
            isWorn || !layout.isCurrent(settled.numbering(), settled.members()),
            looseFiles.get(),
            tileBytes);
    head.write(folder);
    return head;
  }

  /** So many sums are wide that reading the ledger is quicker than a fold. */
  private static final class TooWide extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private List<TileFile.Size> write(Bags byTile) {
    TileFile.Size[] sizes = new TileFile.Size[tiles.count()];
    Arrays.fill(sizes, new TileFile.Size(0, 0, 0));
    AtomicInteger next = new AtomicInteger();
    Parallel.forEach(
        MOST_SORTERS,
        _ -> {
          Bags.Sorted sums = byTile.new Sorted();
          TileFile file = new TileFile(folder, stamp);
          for (int tile; (tile = next.getAndIncrement()) < sizes.length; ) {
            if (!Head.has(half, tiles.districtOf(tile))) continue;
            sums.take(tile);
            sizes[tile] = file.write(tile, tiles.from(tile), tiles.to(tile), sums);
          }
        });
    return List.of(sizes);
  }

  /** Returns the part of the layout's room that newcomers take. */
  private double read(Bags byTile) {
    Pool<Reader> readers = new Pool<>(() -> new Reader(byTile));
    var _ =
        Parallel.mapWithWaits(
            Snapshot.SHARDS,
            shard -> {
              readers.use(each -> each.shards.forEachSum(settled.shards().shard(shard), each));
              return shard;
            });
    List<Reader> all = readers.all();
    all.forEach(Reader::flush);
    for (Weighting weights : WEIGHTINGS) {
      Residue residue = new Residue();
      all.forEach(reader -> residue.add(reader.residues[weights.ordinal()]));
      ByteWriter out = new ByteWriter();
      residue.write(out);
      Head.writePart(folder, stamp, Head.residueFile(weights), out.toArray());
    }
    Unplaced unplaced = Unplaced.of(settled, places.vertexOfId());
    Head.writePart(folder, stamp, Unplaced.FILE, unplaced.write().toArray());
    return places.admit(all.stream().map(reader -> reader.ofNewcomers).toList(), unplaced::holder);
  }

  private final class Reader extends Dealer {
    final ShardReader shards = new ShardReader();
    final Residue[] residues = new Residue[WEIGHTINGS.length];
    final EdgeList ofNewcomers = new EdgeList();
    private final LooseSums others = new LooseSums(folder, stamp, looseFiles);
    private final Decimal sum = new Decimal();

    Reader(Bags byTile) {
      super(
          tiles,
          tile -> Head.has(half, tiles.districtOf(tile)),
          places.vertexOfId(),
          words,
          byTile);
      for (int i = 0; i < residues.length; i++) residues[i] = new Residue();
    }

    @Override
    boolean takes(long word) {
      return !SumWords.isWide(word);
    }

    @Override
    void loose(long ids, long word) {
      long count = words.unpack(word, sum);
      if (sum.signum() == 0 && count == 0) return;
      others.add(payer(ids), payee(ids), sum, count);
      if (SumWords.isWide(word) && wide.incrementAndGet() > mostWide) throw new TooWide();
      int[] vertex = places.vertexOfId();
      if (sum.signum() > 0 && (vertex[payer(ids)] | vertex[payee(ids)]) < 0) {
        if (loose.incrementAndGet() > places.mostLoose()) throw new Places.Outgrown();
        ofNewcomers.add(payer(ids), payee(ids), 1);
      }
    }

    @Override
    void paidFromHere(int payer, int payee, long word) {
      long count = words.unpack(word, sum);
      for (int i = 0; i < residues.length; i++) {
        residues[i].add(payer, payee, TileMerge.weigh(WEIGHTINGS[i], sum, count), count, 1);
      }
    }

    @Override
    void flush() {
      super.flush();
      others.flush();
    }
  }
}
