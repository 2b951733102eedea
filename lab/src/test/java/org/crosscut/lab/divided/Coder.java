package org.crosscut.lab.divided;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.*;
import org.crosscut.graph.pairs.*;
import org.crosscut.protocol.wire.*;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.spectral.sparsify.rows.*;

/** Prototype: codes a sample tile by tile, under rows that are shuffled within each block's part of a tile. */
final class Coder {
  interface Choice { boolean has(int near, int far, float weight); }

  final Layout layout;
  final int[] seat;

  Coder(Layout layout, Tiles tiles, boolean shuffles) {
    this.layout = layout;
    seat = new int[tiles.vertices()];
    Arrays.setAll(seat, v -> v < layout.own() ? v : layout.seatOfGhost()[v - layout.own()]);
    int[] cuts = java.util.stream.IntStream.concat(Arrays.stream(layout.starts()), Arrays.stream(layout.blockStarts())).filter(v -> v <= layout.own()).sorted().distinct().toArray();
    if (shuffles) Parallel.forEach(cuts.length - 1, i -> IntArrays.shuffle(seat, cuts[i], cuts[i + 1], new Random(i)));
  }

  /** The bytes of this rank's pages. */
  long code(Pairs kept, Choice choice, boolean weighs) {
    LongAdder bytes = new LongAdder();
    kept.pass(tile -> {
      if (tile.isOfGhosts()) return;
      int first = tile.from() / EdgePage.ROWS;
      LongArrayList[] byPage = new LongArrayList[EdgePage.count(tile.to()) - first];
      Arrays.setAll(byPage, _ -> new LongArrayList(2 * tile.entries(Tile.ONCE) / byPage.length));
      int[] near = new int[Tile.CHUNK], far = new int[Tile.CHUNK];
      while (tile.next(Tile.ONCE)) {
        Columns.lookUp(tile.size(), seat, tile.near, near);
        Columns.lookUp(tile.size(), seat, tile.far, far);
        for (int i = 0; i < tile.size(); i++) {
          if (!choice.has(tile.near[i], tile.far[i], tile.weight[i])) continue;
          int row = Math.min(near[i], far[i]), target = Math.max(near[i], far[i]);
          byPage[row / EdgePage.ROWS - first].add((long) (row & EdgePage.ROWS - 1) << 48 | (long) target << 16 | (char) WeightCode.step(tile.weight[i]));
        }
      }
      for (int page = 0; page < byPage.length; page++) {
        int firstRow = (first + page) * EdgePage.ROWS;
        int[] start = new int[Math.min(EdgePage.ROWS, layout.rows() - firstRow) + 1];
        long[] keys = Counts.sortByRow(List.of(new Counts.Range(byPage[page].elements(), 0, byPage[page].size())), 48, start);
        int[] target = new int[keys.length], step = new int[keys.length];
        for (int e = 0; e < keys.length; e++) { target[e] = (int) (keys[e] >>> 16); step[e] = (short) keys[e]; }
        EdgePage edges = new EdgePage(firstRow, start, target, step);
        int seats = layout.rows() + layout.seatOfGhost().length;
        bytes.add((weighs ? edges.encode(layout.blockStarts(), seats) : edges.encodePairs(layout.blockStarts(), seats)).length);
      }
    });
    return bytes.sum();
  }

  /** How much of a sample could leave after one pass for the degrees, as pairs that are sure to be kept. */
  static void studySurePairs(Layout layout, Pairs share, Pairs kept) {
    Degrees degrees = Degrees.of(share);
    int own = layout.own();
    for (boolean shuffles : new boolean[] {false, true, false, true}) {
      long cpu = Rig.cpu();
      long bytes = new Coder(layout, share.tiles(), shuffles).code(kept, (_, _, _) -> true, true);
      System.out.printf("shuffled %s: %d bytes, %.1f CPU s%n", shuffles, bytes, (Rig.cpu() - cpu) / 1e9);
    }
    Coder coder = new Coder(layout, share.tiles(), true);
    long pairs = coder.code(kept, (_, _, _) -> true, false);
    System.out.printf("%d edges; pairs alone %d bytes, of them inner %d%n", kept.count(), pairs, coder.code(kept, (_, far, _) -> far < own, false));
    for (float factor : new float[] {0.7f, 1, 1.4f, 2}) {
      Choice sure = (near, far, weight) -> {
        if (far >= own) return false;
        float a = 1 / degrees.of(near), b = 1 / degrees.of(far);
        return factor * weight * Math.max(11.9f * (float) Math.sqrt(a * b), 7.5f * Math.max(a, b)) >= 1;
      };
      LongAdder all = new LongAdder(), right = new LongAdder();
      long[][] early = new long[share.tiles().count()][];
      share.pass(tile -> {
        LongArrayList list = new LongArrayList();
        while (tile.next(Tile.INSIDE | Tile.LATER))
          for (int i = 0; i < tile.size(); i++) if (sure.has(tile.near[i], tile.far[i], tile.weight[i])) list.add(Tile.order(tile.near[i], tile.far[i]));
        early[tile.index()] = list.toLongArray();
        all.add(list.size());
      });
      long first = coder.code(share, sure, false);
      long second = coder.code(kept, (near, far, _) -> {
        boolean sent = Arrays.binarySearch(early[share.tiles().tileOf(near)], Tile.order(near, far)) >= 0;
        if (sent) right.increment();
        return !sent;
      }, false);
      System.out.printf("factor %.1f: %d sure, of them not kept %d; first layer %d bytes, second %d, more than one layer %d%n", factor, all.sum(), all.sum() - right.sum(), first, second, first + second - pairs);
    }
  }
}
