package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Segments;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;

/**
 * The two quadratic forms that a measurement compares: a graph G's and its sample H's.
 *
 * @param kept a subgraph on the same tiles
 * @param ground by vertex, a conductance to the ground that both have. It stands for pairs at other
 *     banks, whose ends are held at zero
 */
public record Comparison(Pairs exact, Pairs kept, IntToDoubleFunction ground) {
  /** Side 0 is that of downward errors, and side 1 that of upward ones. */
  static final int SIDES = 2;

  /** A part of each degree is added to the ground, so that rounding noise cannot pass for error. */
  private static final double NOISE_FLOOR = 1e-6;

  static int sign(int side) {
    return 2 * side - 1;
  }

  Tiles tiles() {
    return exact.tiles();
  }

  /** With the floor against noise, and so positive. */
  double ground(int v, double degree) {
    return ground.applyAsDouble(v) + NOISE_FLOOR * degree + Float.MIN_NORMAL;
  }

  /** Reads each tile once for all scans that want it. Collective. */
  void pass(Scan... scans) {
    pass(_ -> true, scans);
  }

  /** The same for some of the tiles. */
  void pass(IntPredicate isWanted, Scan... scans) {
    Shared[] written =
        Arrays.stream(scans)
            .flatMap(scan -> scan.written().stream())
            .map(some -> some.where(isWanted))
            .toArray(Shared[]::new);
    List<List<byte[]>> byTile =
        tiles().gather(index -> read(index, isWanted.test(index), scans), written).stream()
            .map(message -> Segments.read(new ByteReader(message)))
            .toList();
    for (int i = 0; i < scans.length; i++) {
      int scan = i;
      scans[scan].finish(byTile.stream().map(all -> Packed.ints(all.get(scan))).toList());
    }
  }

  private byte[] read(int index, boolean isWanted, Scan[] scans) {
    List<Scan.Reader> readers =
        Arrays.stream(scans)
            .map(scan -> isWanted ? scan.open(tiles().from(index), tiles().to(index)) : Scan.SKIP)
            .toList();
    show(exact, index, readers.stream().filter(reader -> reader != Scan.SKIP).toList(), false);
    show(kept, index, readers.stream().filter(Scan.Reader::wantsKept).toList(), true);
    List<byte[]> found = readers.stream().map(reader -> Packed.of(reader.end().get())).toList();
    return Segments.write(new ByteWriter(), found).toArray();
  }

  private static void show(Pairs pairs, int index, List<Scan.Reader> readers, boolean isKept) {
    List<Scan.Reader> whole = readers.stream().filter(reader -> reader.only() == null).toList();
    List<Scan.Reader> sparse = readers.stream().filter(reader -> reader.only() != null).toList();
    if (readers.isEmpty()) {
      return;
    }
    try (Tile tile = pairs.open(index)) {
      byte[] marks = new byte[sparse.isEmpty() ? 0 : tile.to() - tile.from()];
      List<Chosen> chosen =
          sparse.stream().map(reader -> Objects.requireNonNull(reader.only())).toList();
      chosen.forEach(some -> some.mark(tile.from(), marks));
      while (tile.next()) {
        whole.forEach(reader -> reader.chunks().read(tile, isKept));
        if (chosen.stream().anyMatch(some -> some.mayBeIn(tile))
            && tile.keepMarkedInPlace(marks) > 0) {
          sparse.forEach(reader -> reader.chunks().read(tile, isKept));
        }
      }
    }
  }
}
