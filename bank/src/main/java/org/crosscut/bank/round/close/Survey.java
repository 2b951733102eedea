package org.crosscut.bank.round.close;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.refine.Refinement;

/**
 * What a {@link Sieve} needs of a tile's vertices. It is made while the hub solves. The arrays go
 * by place in the tile.
 *
 * @param weight of all a vertex's pairs
 * @param length their number
 * @param outside the weight that it is known to have outside its cluster, which is none at first
 * @param evidence the sum of the roots of its weights
 * @param against the part of that which is outside
 * @param usualWeight of the tile's vertices, or zero if evidence is to settle none
 */
@SuppressWarnings("ArrayRecordComponent")
record Survey(
    float[] weight,
    int[] length,
    float[] outside,
    float[] evidence,
    float[] against,
    float usualWeight) {
  private static final int SAMPLED = 255;

  static Survey of(Tile tile, boolean trustsEvidence) {
    int vertices = tile.to() - tile.from();
    float[] weight = new float[vertices];
    int[] length = new int[vertices];
    float[] evidence = new float[vertices];
    while (tile.next()) {
      add(tile.size(), tile.near, tile.from(), tile.weight, weight, length);
      if (tile.isInside()) add(tile.size(), tile.far, tile.from(), tile.weight, weight, length);
      if (trustsEvidence) addRoots(tile, evidence);
    }
    tile.rewind();
    float usual = trustsEvidence ? usual(weight) : 0;
    return new Survey(weight, length, new float[vertices], evidence, new float[vertices], usual);
  }

  /** The median of a few, which no processor can raise. */
  private static float usual(float[] weight) {
    float[] some = new float[Math.min(weight.length, SAMPLED)];
    for (int i = 0; i < some.length; i++)
      some[i] = weight[(int) ((long) i * weight.length / some.length)];
    Arrays.sort(some);
    return some.length == 0 ? 0 : some[some.length / 2];
  }

  /** Takes the entries of the tile's chunk for outside, and uses their weights up. */
  void addOutside(Tile tile) {
    addAtEnds(tile, outside);
    if (usualWeight > 0) addRoots(tile, against);
  }

  /** The same for one edge of the vertex at a place. */
  void addOutside(int place, float lost) {
    outside[place] += lost;
    against[place] += (float) Math.sqrt(lost);
  }

  /** Whether the vertex at a place need not be judged. */
  boolean isSettled(int place) {
    float inside = weight[place] - outside[place];
    return Refinement.isSettled(inside, weight[place])
        || (usualWeight > 0
            && Refinement.isHeld(
                (outside[place] - inside) / usualWeight, against[place] / evidence[place]));
  }

  private static void addRoots(Tile tile, float[] byPlace) {
    float[] weight = tile.weight;
    for (int i = 0, size = tile.size(); i < size; i++) weight[i] = (float) Math.sqrt(weight[i]);
    addAtEnds(tile, byPlace);
  }

  private static void addAtEnds(Tile tile, float[] byPlace) {
    add(tile.size(), tile.near, tile.from(), tile.weight, byPlace);
    if (tile.isInside()) add(tile.size(), tile.far, tile.from(), tile.weight, byPlace);
  }

  private static void add(int size, int[] end, int from, float[] weight, float[] byPlace) {
    Hoist.arrays(end, weight, byPlace);
    for (int i = 0; i < size; i++) byPlace[end[i] - from] += weight[i];
  }

  private static void add(
      int size, int[] end, int from, float[] weight, float[] sums, int[] counts) {
    Hoist.arrays(end, sums, counts, weight);
    for (int i = 0; i < size; i++) {
      sums[end[i] - from] += weight[i];
      counts[end[i] - from]++;
    }
  }
}
