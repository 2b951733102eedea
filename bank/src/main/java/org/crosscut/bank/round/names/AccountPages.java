package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.Slice;
import org.crosscut.bank.round.build.AccountHashes;
import org.crosscut.bank.round.build.Places;
import org.crosscut.base.Aside;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Shuffle;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Hasher;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.Names;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;
import org.jspecify.annotations.Nullable;

/** One rank's range of the bank's dictionary, from the voters until it is sorted into slices. */
public final class AccountPages {
  private final Team team;
  private final int bank;
  private final Places places;
  private final Supplier<Read> reader;
  private @Nullable Aside<Read> reading;

  /** This rank's pages, and the mirrors of its shards. */
  private record Read(List<NamePage> pages, List<byte[]> mirrors) {}

  /** The sources give a page and a shard's mirrors, on several threads. */
  public AccountPages(
      Team team, int bank, Places places, IntFunction<byte[]> names, IntFunction<byte[]> mirrors) {
    this.team = team;
    this.bank = bank;
    this.places = places;
    int rank = team.rank();
    Partition pages = places.pages();
    Partition shards = places.readers();
    this.reader =
        () ->
            new Read(
                Parallel.map(
                    pages.count(rank), i -> new NamePage(names.apply(pages.first(rank) + i))),
                Parallel.map(shards.count(rank), i -> mirrors.apply(shards.first(rank) + i)));
  }

  /** Starts to read on another thread, unless that has begun. */
  public void readAhead() {
    if (reading == null) reading = new Aside<>("names", reader);
  }

  private Read read() {
    readAhead();
    return Objects.requireNonNull(reading).await();
  }

  /** The {@link AccountHashes} by owned place, or zero where there is no account. Collective. */
  public long[] hashes(Hasher order) {
    List<NamePage> pages = read().pages;
    long[] byId = new long[places.idsHere()];
    Parallel.forEach(
        pages.size(),
        page ->
            pages
                .get(page)
                .forEach((place, holder, name, from, to) ->
                    byId[page * NamePage.ACCOUNTS + place] =
                        AccountHashes.of(order.hash(name, from, to), holder, bank)));
    return places.fromIds(byId);
  }

  /**
   * Sends the bank's own accounts and its ghosts to the ranks of their slices. Every bank's slices
   * are dealt to the ranks in ranges. Collective.
   *
   * @param heard each bank's greeting
   * @param vertex by owned place, or -1
   * @return sorts this rank's slices, which needs no other rank; they are by bank and then number
   */
  public Supplier<List<Slice>> toSlices(List<Greeting> heard, int[] vertex) {
    List<NamePage> pages = read().pages;
    int[] vertexOfId = places.toIds(vertex);
    long[] payersOfId = mirroredPayers(heard.size(), read().mirrors);
    int slices = heard.get(bank).slices();
    Partition ranks = Partition.even(slices, team.size());
    int[] rankOfBin = new int[heard.size() * slices];
    Arrays.setAll(rankOfBin, bin -> ranks.owner(bin % slices));
    Hasher[] order = heard.stream().map(holder -> holder.order().hasher()).toArray(Hasher[]::new);
    Shuffle.Task deal =
        (page, bin) ->
            pages
                .get(page)
                .forEach((place, holder, name, from, to) -> {
                  int id = page * NamePage.ACCOUNTS + place;
                  if (holder == bank || vertexOfId[id] >= 0) {
                    int slice = Names.rangeOf(order[holder].hash(name, from, to), slices);
                    ByteWriter out = bin.apply(holder * slices + slice);
                    Slice.write(out, name, from, to, vertexOfId[id], payersOfId[id]);
                  }
                });
    byte[][] records = Shuffle.run(team, rankOfBin, pages.size(), deal);
    int[] own = Indices.where(records.length, bin -> rankOfBin[bin] == team.rank());
    return () ->
        Parallel.map(
            own.length,
            i -> {
              int holder = own[i] / slices;
              return Slice.read(holder, own[i] % slices, heard.get(holder), records[own[i]]);
            });
  }

  /** By id, a bit for each bank whose mirrors to that account have a positive sum. */
  private long[] mirroredPayers(int banks, List<byte[]> mirrors) {
    int shards = mirrors.size();
    int[][] halves = new int[Math.ceilDiv(banks, Integer.SIZE)][shards * places.perShard()];
    Parallel.forEach(
        shards,
        shard ->
            Shards.decodeMirrors(
                mirrors.get(shard),
                (payer, payee) ->
                    halves[payer / Integer.SIZE][
                            shard * places.perShard() + payee / Snapshot.SHARDS] |=
                        1 << payer));
    long[] payers = new long[places.idsHere()];
    for (int half = 0; half < halves.length; half++) {
      int[] bits = places.toIds(halves[half]);
      for (int id = 0; id < bits.length; id++) {
        payers[id] |= Integer.toUnsignedLong(bits[id]) << half * Integer.SIZE;
      }
    }
    return payers;
  }
}
