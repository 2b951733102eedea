package org.crosscut.bank.round.build;

import static org.crosscut.ledger.Snapshot.SHARDS;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;

/**
 * The blocks that one round found, kept for later ones. Finding them is half of a build, and who
 * pays whom changes slowly. The files have even ranges of the shards, and each shard has a block
 * for every id in it, or zero:
 *
 * <pre>
 * File = Envelope("crosscut.blocks", 1, round:varint inside:f32 perShard:varint block:varint*)
 * </pre>
 *
 * <p>{@code inside} is the share of pairs that joined two own accounts of one block in that round.
 *
 * @param now the round that is being built
 * @param files the names of the last ones that were stored; there may be none
 */
public record KeptBlocks(long now, List<String> files, Function<String, byte[]> stored) {
  private static final String FORMAT = "crosscut.blocks";

  /** Poor blocks stay as good as they were, so they are also sought anew after this many rounds. */
  private static final int MOST_ROUNDS = 7;

  /** Of the share of pairs that was inside blocks, the part that must still be. */
  private static final double LEAST_REMAINING = 0.95;

  /** No payer counts for more pairs, so that the sample's luck with a processor decides nothing. */
  private static final int MOST_PAIRS_A_PAYER = 64;

  private static final int IDS_A_FILE = 1 << 21;

  /**
   * Reads them over zeros as {@link Filing}'s states, unless they are too old. Returns the test of
   * whether they still do, which is collective.
   */
  Predicate<Payments> load(int[] block) {
    if (files.isEmpty()) return _ -> false;
    ByteReader head = open(0);
    if (now - head.readVarLong() > MOST_ROUNDS) return _ -> false;
    Parallel.forEach(files.size(), file -> read(file, block));
    double least = LEAST_REMAINING * head.readFloat();
    return payments -> inside(payments, block) > least;
  }

  private ByteReader open(int file) {
    return Envelope.read(FORMAT, 1, stored.apply(files.get(file)));
  }

  private void read(int file, int[] block) {
    Partition shards = Partition.even(SHARDS, files.size());
    ByteReader in = open(file);
    in.readVarLong();
    in.readFloat();
    long end = (long) in.readVarInt() * SHARDS;
    for (int shard = shards.first(file); shard < shards.first(file + 1); shard++) {
      for (long id = shard; id < end; id += SHARDS) {
        int value = in.readVarInt();
        if (id < block.length) block[(int) id] = value | Integer.signum(value) * Filing.KEPT;
      }
    }
  }

  /** This rank's range of the files for blocks that have just been found. Collective. */
  List<byte[]> encode(Payments payments, int[] block) {
    float inside = inside(payments, block);
    Partition shards = Partition.even(SHARDS, Math.clamp(block.length / IDS_A_FILE, 1, SHARDS));
    Partition writers = Partition.even(shards.ranks(), payments.team().size());
    int rank = payments.team().rank();
    int perShard = Math.ceilDiv(block.length, SHARDS);
    return Parallel.map(
        writers.count(rank),
        i -> {
          int file = writers.first(rank) + i;
          ByteWriter out = new ByteWriter(2 * perShard * shards.count(file));
          out.writeVarLong(now).writeFloat(inside).writeVarInt(perShard);
          for (int shard = shards.first(file); shard < shards.first(file + 1); shard++) {
            for (long id = shard; id < (long) perShard * SHARDS; id += SHARDS) {
              out.writeVarInt(id < block.length ? block[(int) id] : 0);
            }
          }
          return Envelope.seal(FORMAT, 1, out.toArray());
        });
  }

  /** By a sample of the payers. Collective. */
  private static float inside(Payments payments, int[] block) {
    int[] counts =
        payments.ofSample(
            Fragments.sampledPart(payments.pairs()), rows -> count(rows, block, payments.source()));
    long[] sums = new long[2];
    for (int i = 0; i < counts.length; i++) {
      sums[i % 2] += counts[i];
    }
    long[] all = Collectives.sum(payments.team(), sums);
    return (float) all[0] / Math.max(1, all[1]);
  }

  /** The pairs that are inside, and all. */
  private static int[] count(RowBatch rows, int[] block, ShareSource source) {
    int[] sums = new int[2];
    for (int row = 0; row < rows.rows; row++) {
      int own = block[rows.account[row]];
      long inside = 0;
      for (int pair = rows.start[row]; own > 0 && pair < rows.start[row + 1]; pair++) {
        int payee = rows.target[pair];
        inside += block[payee] == own && source.holder(payee) == source.bank() ? 1 : 0;
      }
      int pairs = rows.start[row + 1] - rows.start[row];
      int weight = Math.min(pairs, MOST_PAIRS_A_PAYER);
      sums[0] += (int) (inside * weight / pairs);
      sums[1] += weight;
    }
    return sums;
  }
}
