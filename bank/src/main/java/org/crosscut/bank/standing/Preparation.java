package org.crosscut.bank.standing;

import java.nio.file.Path;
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

/** Reads a pin's settled sums once, and writes one district's files into an empty folder. */
final class Preparation {
  private static final Weighting[] WEIGHTINGS = Weighting.values();

  /** A new layout is due once the newcomers take this part of its room. */
  private static final double WORN_FROM = 0.5;

  private final Layout layout;
  private final int district;
  private final LedgerSource settled;
  private final Path folder;
  private final Places places;
  private final Tiles tiles;
  private final long stamp = ThreadLocalRandom.current().nextLong();
  private final SumWords words = new SumWords();
  private final AtomicInteger looseFiles = new AtomicInteger();
  private final AtomicLong loose = new AtomicLong();

  Preparation(Layout layout, int district, LedgerSource settled, Path folder) {
    this.layout = layout;
    this.district = district;
    this.settled = settled;
    this.folder = folder;
    this.places = layout.open(settled);
    this.tiles = places.tiles(Team.SOLO);
  }

  /**
   * Writes the head last.
   *
   * @throws Places.Outgrown if a round could not use the layout, or too many sums are wide
   */
  Head run(byte[] mark) {
    try (Bags byTile = new Bags(2)) {
      double room = read(byTile);
      Pool<Writer> writers =
          new Pool<>(() -> new Writer(byTile.new Sorted(), new TileFile(folder, stamp)));
      List<TileFile.Size> sizes =
          Parallel.map(tiles.count(), tile -> writers.lend(writer -> write(writer, tile)));
      boolean isWorn =
          room > WORN_FROM
              || !layout.isCurrent(settled.numbering(), settled.members())
              || layout.isWorn(
                  district,
                  sizes.stream().mapToLong(TileFile.Size::pairs).sum(),
                  sizes.stream().mapToLong(TileFile.Size::inside).sum());
      Head head =
          new Head(
              stamp,
              district,
              layout.name(),
              settled.numbering(),
              settled.members(),
              mark,
              isWorn,
              looseFiles.get(),
              sizes.stream().mapToLong(TileFile.Size::bytes).toArray());
      head.write(folder);
      return head;
    }
  }

  private record Writer(Bags.Sorted sums, TileFile file) {}

  private TileFile.Size write(Writer writer, int tile) {
    if (tiles.districtOf(tile) != district) return new TileFile.Size(0, 0, 0);
    writer.sums.take(tile);
    return writer.file.write(tile, tiles.from(tile), tiles.to(tile), writer.sums);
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
      Head.writePart(folder, stamp, Head.residueFile(weights), out);
    }
    return places.admit(all.stream().map(reader -> reader.ofNewcomers).toList());
  }

  private final class Reader extends Dealer {
    final ShardReader shards = new ShardReader();
    final Residue[] residues = new Residue[WEIGHTINGS.length];
    final EdgeList ofNewcomers = new EdgeList();
    private final LooseSums others = new LooseSums(folder, stamp, looseFiles);
    private final Decimal sum = new Decimal();

    Reader(Bags byTile) {
      super(tiles, tile -> tiles.districtOf(tile) == district, places.vertexOfId(), words, byTile);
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
      // Not all of them are positive, or lack a vertex.
      if (loose.incrementAndGet() > 2 * places.mostLoose()) throw new Places.Outgrown();
      others.add(payer(ids), payee(ids), sum, count);
      int[] vertex = places.vertexOfId();
      if (sum.signum() > 0 && (vertex[payer(ids)] | vertex[payee(ids)]) < 0) {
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
