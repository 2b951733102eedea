package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Snapshot;

/**
 * The blocks that one round found, kept for later ones. Finding them is a third of a build, and who
 * pays whom changes slowly. Each rank of that round stores the shards that it read:
 *
 * <pre>
 * File = Envelope("crosscut.blocks", 1, round:varint inside:f32 perShard:varint block:varint*)
 * </pre>
 *
 * @param inside as {@link Inside} measured it then
 * @param block by owned place; zero for an account of no block, and for a newer one
 */
public record KeptBlocks(long round, float inside, int[] block) {
  private static final String FORMAT = "crosscut.blocks";

  /** Poor blocks stay as good as they were, so they are also sought anew after this many rounds. */
  private static final int MOST_ROUNDS = 7;

  /** Of the share of pairs that was inside blocks, the part that must still be. */
  private static final double LEAST_REMAINING = 0.95;

  /** The blocks of a share that has just been numbered. Collective. */
  static KeptBlocks of(Team team, long round, Runs runs, Payments payments, long[] hash) {
    IntUnaryOperator blockOf = runs.blockFinder();
    int[] block = runs.blocksOf(payments.payer());
    IntUnaryOperator ofPayee =
        pair -> {
          int payee = payments.payee()[pair];
          int its = blockOf.applyAsInt(payee);
          return payee < runs.firstGhost(its) ? its : 0;
        };
    return new KeptBlocks(
        round, new Inside(team, payments.start(), hash).share(block, ofPayee), block);
  }

  /**
   * This rank's part of what a team of any size stored, unless that is too old.
   *
   * @param files by rank of that team; there may be none
   */
  public static Optional<KeptBlocks> read(
      Team team, Places places, long now, List<String> files, Function<String, byte[]> stored) {
    if (files.isEmpty()) {
      return Optional.empty();
    }
    Partition writers = Partition.even(Snapshot.SHARDS, files.size());
    int first = places.readers().first(team.rank());
    int end = places.readers().first(team.rank() + 1);
    int[] block = new int[(end - first) * places.perShard()];
    KeptBlocks kept = null;
    // A rank with no shard still reads one file, for its head.
    for (int shard = first; kept == null || shard < end; ) {
      int file = writers.owner(shard);
      ByteReader in = Envelope.read(FORMAT, 1, stored.apply(files.get(file)));
      kept = new KeptBlocks(in.readVarLong(), in.readFloat(), block);
      int lines = in.readVarInt();
      for (shard = writers.first(file); shard < Math.min(end, writers.first(file + 1)); shard++) {
        for (int line = 0; line < lines; line++) {
          int value = in.readVarInt();
          if (shard >= first && line < places.perShard()) {
            block[(shard - first) * places.perShard() + line] = value;
          }
        }
      }
    }
    return Optional.of(kept).filter(found -> now - found.round <= MOST_ROUNDS);
  }

  /** This rank's file. */
  public byte[] encode(Places places) {
    ByteWriter out = new ByteWriter(block.length).writeVarLong(round).writeFloat(inside);
    out.writeVarInt(places.perShard());
    Arrays.stream(block).forEach(out::writeVarInt);
    return Envelope.seal(FORMAT, 1, out.toArray());
  }

  /** Whether they will do for a graph of which they have this share inside. */
  boolean fit(float insideNow) {
    return insideNow > LEAST_REMAINING * inside;
  }
}
