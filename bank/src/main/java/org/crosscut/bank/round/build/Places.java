package org.crosscut.bank.round.build;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.Snapshot;

/**
 * Dictionary ids, renumbered shard by shard. Each rank then owns just the payers of the shards that
 * it reads, and no edge has to travel before the blocks are known.
 *
 * <p>Names are read by {@link NamePage}, as they are stored. So think of the ids as a table with a
 * column for each shard: a rank has the names of some of its <em>lines</em>, and the places of some
 * of its columns.
 */
public final class Places {
  private static final int LINES_A_PAGE = NamePage.ACCOUNTS / Snapshot.SHARDS;

  private final Team team;
  private final int accounts;
  private final int perShard;
  private final Partition readers;
  private final Partition pages;
  private final Partition lines;

  /** {@code accounts} is the dictionary's size. */
  public Places(Team team, int accounts) {
    this.perShard = Math.ceilDiv(accounts, Snapshot.SHARDS);
    this.team = team;
    this.accounts = accounts;
    this.readers = Partition.even(Snapshot.SHARDS, team.size());
    this.pages = Partition.even(NamePage.count(accounts), team.size());
    this.lines =
        new Partition(
            Arrays.stream(pages.starts()).map(p -> Math.min(perShard, p * LINES_A_PAGE)).toArray());
  }

  /** The shards that each rank reads. */
  public Partition readers() {
    return readers;
  }

  /** The pages of names that each rank reads. */
  public Partition pages() {
    return pages;
  }

  public int perShard() {
    return perShard;
  }

  /** The places that each rank owns. The last of a shard may have no account. */
  Partition partition() {
    return new Partition(Arrays.stream(readers.starts()).map(s -> s * perShard()).toArray());
  }

  int of(int id) {
    return id % Snapshot.SHARDS * perShard() + id / Snapshot.SHARDS;
  }

  /** The id at one of this rank's places, counted from its first. */
  public int idAt(int owned) {
    return owned % perShard * Snapshot.SHARDS + readers.first(team.rank()) + owned / perShard;
  }

  /** Writes the places of the first ids, from {@code into[first]} on. */
  void of(int[] ids, int count, int[] into, int first) {
    Hoist.arrays(ids, into);
    for (int i = 0; i < count; i++) {
      into[first + i] = of(ids[i]);
    }
  }

  /** The length of an array by id, counted from the first of this rank's pages. */
  public int idsHere() {
    return lines.count(team.rank()) * Snapshot.SHARDS;
  }

  public int firstPage() {
    return pages.first(team.rank());
  }

  /** How many of those ids have an account. */
  public int accountsHere() {
    return Math.clamp(accounts - (long) firstPage() * NamePage.ACCOUNTS, 0, idsHere());
  }

  /** By owned place, the values that all ranks give by id. Collective. */
  public long[] fromIds(long[] byId) {
    long[][] blocks = new long[team.size()][];
    Parallel.forEach(
        team.size(),
        rank -> {
          int width = readers.count(rank);
          blocks[rank] = new long[lines.count(team.rank()) * width];
          for (int line = 0; line < lines.count(team.rank()); line++) {
            int first = line * Snapshot.SHARDS + readers.first(rank);
            System.arraycopy(byId, first, blocks[rank], line * width, width);
          }
        });
    long[][] arrived = Collectives.exchange(team, blocks);
    int width = readers.count(team.rank());
    long[] byPlace = new long[width * perShard()];
    Parallel.forEach(
        team.size(),
        rank -> {
          for (int line = lines.first(rank), next = 0; line < lines.first(rank + 1); line++) {
            for (int shard = 0; shard < width; shard++) {
              byPlace[shard * perShard() + line] = arrived[rank][next++];
            }
          }
        });
    return byPlace;
  }

  /** By id, the values that all ranks give by owned place. Collective. */
  public int[] toIds(int[] byPlace) {
    int width = readers.count(team.rank());
    int[][] blocks = new int[team.size()][];
    Parallel.forEach(
        team.size(),
        rank -> {
          blocks[rank] = new int[lines.count(rank) * width];
          for (int line = lines.first(rank), next = 0; line < lines.first(rank + 1); line++) {
            for (int shard = 0; shard < width; shard++) {
              blocks[rank][next++] = byPlace[shard * perShard() + line];
            }
          }
        });
    int[][] arrived = Collectives.exchange(team, blocks);
    int[] byId = new int[idsHere()];
    for (int rank = 0; rank < team.size(); rank++) {
      for (int line = 0, theirs = readers.count(rank); line < lines.count(team.rank()); line++) {
        int first = line * Snapshot.SHARDS + readers.first(rank);
        System.arraycopy(arrived[rank], line * theirs, byId, first, theirs);
      }
    }
    return byId;
  }
}
