package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.Slice;
import org.crosscut.bank.round.build.AccountHashes;
import org.crosscut.bank.round.build.Places;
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

/** One rank's range of the bank's dictionary, from the voters until it is sorted into slices. */
public final class AccountPages {
  private final Team team;
  private final int bank;
  private final Places places;
  private final List<NamePage> pages;

  /** Reads the pages, on several threads. */
  public AccountPages(Team team, int bank, Places places, IntFunction<byte[]> source) {
    this.team = team;
    this.bank = bank;
    this.places = places;
    int first = places.pages().first(team.rank());
    this.pages =
        Parallel.map(places.pages().count(team.rank()), i -> new NamePage(source.apply(first + i)));
  }

  /** The {@link AccountHashes} by owned place, or zero where there is no account. Collective. */
  public long[] hashes(Hasher order) {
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
   * @param mirrors gives a shard's, on several threads
   * @return sorts this rank's slices, which needs no other rank; they are by bank and then number
   */
  public Supplier<List<Slice>> toSlices(
      List<Greeting> heard, int[] vertex, IntFunction<byte[]> mirrors) {
    int[] vertexOfId = places.toIds(vertex);
    long[] payersOfId = mirroredPayers(heard.size(), mirrors);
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
  private long[] mirroredPayers(int banks, IntFunction<byte[]> mirrors) {
    Partition readers = places.readers();
    int shards = readers.count(team.rank());
    int[][] halves = new int[Math.ceilDiv(banks, Integer.SIZE)][shards * places.perShard()];
    Parallel.forEach(
        shards,
        shard ->
            Shards.decodeMirrors(
                mirrors.apply(readers.first(team.rank()) + shard),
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
