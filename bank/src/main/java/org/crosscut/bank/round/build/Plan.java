package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tiles;

/**
 * How the vertices are cut into blocks, tiles and districts. Own accounts come first, and then
 * ghosts.
 *
 * <pre>
 * Plan = hasSpares:u8 blockStarts:ints tileStarts:ints districtOfTile:bytes
 * </pre>
 *
 * @param hasSpares whether each block ends in a spare vertex, and has one after every {@link
 *     #ACCOUNTS_A_SPARE} accounts. They are spread so that a tile may end anywhere.
 * @param blockStarts each block's first vertex, and then the first ghost
 * @param tileStarts each tile's first vertex, and then the number of vertices
 */
@SuppressWarnings("ArrayRecordComponent")
record Plan(boolean hasSpares, int[] blockStarts, int[] tileStarts, byte[] districtOfTile) {
  static final int ACCOUNTS_A_SPARE = 20;

  int own() {
    return blockStarts[blockStarts.length - 1];
  }

  int vertices() {
    return tileStarts[tileStarts.length - 1];
  }

  Tiles tiles(Team ranges) {
    return new Tiles(ranges, own(), tileStarts, districtOfTile);
  }

  /** As {@link Share#pieceStarts}. */
  int[] pieceStarts() {
    if (own() == 0) return new int[2];
    return IntStream.concat(IntStream.of(blockStarts), IntStream.of(tileStarts))
        .filter(start -> start <= own())
        .sorted()
        .distinct()
        .toArray();
  }

  /** Ascending. */
  int[] spares() {
    IntArrayList spares = new IntArrayList();
    for (int block = 0; hasSpares && block + 1 < blockStarts.length; block++) {
      int last = blockStarts[block + 1] - 1;
      for (int v = blockStarts[block] + ACCOUNTS_A_SPARE; v < last; v += ACCOUNTS_A_SPARE + 1) {
        spares.add(v);
      }
      if (last >= blockStarts[block]) spares.add(last);
    }
    return spares.toIntArray();
  }

  /** With a further tile of ghosts. */
  Plan withTile(int ghosts, int district) {
    int[] starts = Arrays.copyOf(tileStarts, tileStarts.length + 1);
    starts[tileStarts.length] = Math.addExact(vertices(), ghosts);
    byte[] districts = Arrays.copyOf(districtOfTile, tileStarts.length);
    districts[districtOfTile.length] = (byte) district;
    return new Plan(hasSpares, blockStarts, starts, districts);
  }

  void write(ByteWriter out) {
    out.writeBoolean(hasSpares).writeInts(blockStarts).writeInts(tileStarts);
    out.writeBytes(districtOfTile);
  }

  static Plan read(ByteReader in) {
    return new Plan(in.readBoolean(), in.readInts(), in.readInts(), in.readBytes());
  }
}
