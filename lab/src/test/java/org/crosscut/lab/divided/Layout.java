package org.crosscut.lab.divided;

import java.io.*;
import java.nio.file.*;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.*;
import org.crosscut.spectral.sparsify.boundary.Peers;

/** Prototype: a share's numbering and tiles, with its peers' taped answers and a fresh read's digest. */
public record Layout(int own, int[] starts, int[] blockStarts, int[] vertexOfId, int[] seatOfGhost, byte[] ghostBank, int rows,
    int[][] paid, byte[][] support, byte[] classes, long digest, double[] along) implements Serializable, Peers {
  static Layout read(Path dir) throws Exception {
    try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(dir.resolve("layout"))))) { return (Layout) in.readObject(); }
  }

  /** Of every entry's ends, kind and weight. Collective. */
  public static long digest(Pairs pairs) {
    LongAdder sum = new LongAdder();
    pairs.pass(tile -> {
      long part = 0;
      while (tile.next())
        for (int i = 0; i < tile.size(); i++)
          part += Hashing.mix((long) tile.near[i] << 32 | tile.far[i], (long) tile.kind() << 32 | tile.weightBits[i]) >>> 32;
      sum.add(part);
    });
    return Collectives.sum(pairs.team(), sum.sum());
  }

  @Override public int banks() { return paid.length; }
  @Override public int self() { return 0; }
  @Override public int[] paid(int peer) { return paid[peer]; }
  @Override public byte[][] swapSupport(byte[] byVertex) { return support.clone(); }
  @Override public byte[] swapClasses(byte[] byRow) { return classes.clone(); }
}
