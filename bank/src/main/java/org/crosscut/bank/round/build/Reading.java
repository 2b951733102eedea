package org.crosscut.bank.round.build;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.Snapshot;

/** Reads a range's tiles from the whole ledger, in one pass, on a layout that is already there. */
final class Reading {
  private final Places places;
  private final PairsBuilder builder;
  private final AtomicLong loose = new AtomicLong();

  private Reading(Places places, PairsBuilder builder) {
    this.places = places;
    this.builder = builder;
  }

  /** Collective. */
  static Shares.Part of(Team ranges, ShareSource source, Places places, Progress progress) {
    progress.stage("read");
    try (PairsBuilder builder = PairsBuilder.shownAll(places.tiles(ranges))) {
      Residue residue = new Reading(places, builder).read(ranges, source);
      progress.stage("tiles");
      Pairs pairs = builder.build();
      try {
        return new Shares.Part(pairs, places, live(pairs), residue);
      } catch (RuntimeException | Error e) {
        pairs.close();
        throw e;
      }
    }
  }

  private static long[] live(Pairs pairs) {
    long[] live = Bits.below(pairs.vertices());
    pairs.pass(tile -> {
      Ends ends = new Ends(tile.from(), tile.to());
      while (tile.next()) ends.mark(tile.isInside(), tile.size(), tile.near, tile.far);
      ends.addTo(live);
    });
    return live;
  }

  private Residue read(Team ranges, ShareSource source) {
    Pool<Reader> readers = new Pool<>(Reader::new);
    var _ =
        Parallel.mapWithWaits(
            Snapshot.SHARDS,
            shard -> {
              readers.use(reader -> source.read(shard, reader));
              return shard;
            });
    List<Reader> all = readers.all();
    places.admit(all.stream().map(reader -> reader.held).toList(), _ -> ShareSource.NOBODY);
    builder.grow(places.tiles(ranges));
    Parallel.forEach(all.size(), i -> all.get(i).addHeld());
    Residue residue = new Residue();
    all.forEach(reader -> residue.add(reader.part));
    return residue;
  }

  private final class Reader implements ShardReader.PairVisitor {
    final Residue part = new Residue();
    final EdgeList held = new EdgeList();
    private int[] payer = {};
    private int[] payee = {};

    @Override
    public void paid(EdgeList pairs) {
      int before = held.size();
      add(pairs, held);
      if (loose.addAndGet(held.size() - before) > places.mostLoose()) throw new Places.Outgrown();
    }

    @Override
    public void cancelled(int id, long count) {
      part.addCancelled(id, count);
    }

    void addHeld() {
      EdgeList strangers = new EdgeList();
      add(held, strangers);
      for (int i = 0; i < strangers.size(); i++) {
        part.addStranger(strangers.from()[i], strangers.to()[i], strangers.weight()[i]);
      }
    }

    /** Uses the pairs up, and moves the loose ones to another list. */
    private void add(EdgeList pairs, EdgeList others) {
      int size = pairs.size();
      if (payer.length < size) {
        payer = new int[pairs.from().length];
        payee = new int[payer.length];
      }
      Columns.lookUp(size, places.vertexOfId(), pairs.from(), payer);
      Columns.lookUp(size, places.vertexOfId(), pairs.to(), payee);
      for (int i = nextLoose(0, size); i < size; i = nextLoose(i, size)) {
        others.add(pairs.from()[i], pairs.to()[i], pairs.weight()[i]);
        size--;
        for (int[] column : List.of(payer, payee, pairs.from(), pairs.to()))
          column[i] = column[size];
        pairs.weight()[i] = pairs.weight()[size];
      }
      part.addPairs(size, pairs.from(), pairs.to(), pairs.weight());
      try (PairsBuilder.Writer writer = builder.writer()) {
        writer.addPairs(size, payer, payee, pairs.weight());
      }
    }

    private int nextLoose(int from, int to) {
      int[] u = payer;
      int[] v = payee;
      Hoist.arrays(u, v);
      for (int i = from; i < to; i++) {
        if ((u[i] | v[i]) < 0) return i;
      }
      return to;
    }
  }
}
