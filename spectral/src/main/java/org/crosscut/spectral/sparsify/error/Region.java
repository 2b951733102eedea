package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EdgeList;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * A small part of a share and its sample, which a pass brings into every rank's heap. All other
 * vertices are held at zero, so a witness here is one for the whole share.
 */
final class Region implements Scan {
  /** The entries in the rows of a region that holds the suspects and a few hops more. */
  private static final int LEAST_ENTRIES = 560_000;

  /** A larger share has more faults that are nearly the worst, and can afford to search them. */
  private static final int PAIRS_A_FURTHER_ENTRY = 256;

  private static final int MOST_ENTRIES = 4_000_000;

  /** A pair is the places of its ends, and the bits of its weight. */
  private static final int FIELDS = 3;

  /**
   * One graph's form on the region's vertices, by their places.
   *
   * @param ground with the pairs that leave the region
   */
  record Form(int[] pairs, float[] ground) {
    /** Differences come first, so that a heavy pair whose ends agree does not drown the others. */
    void multiply(float[] x, float[] into) {
      Hoist.arrays(x, into, pairs, ground);
      for (int v = 0; v < x.length; v++) {
        into[v] = ground[v] * x[v];
      }
      for (int at = 0; at < pairs.length; at += FIELDS) {
        float flow = Float.intBitsToFloat(pairs[at + 2]) * (x[pairs[at]] - x[pairs[at + 1]]);
        into[pairs[at]] += flow;
        into[pairs[at + 1]] -= flow;
      }
    }

    float[] diagonal() {
      float[] diagonal = ground.clone();
      for (int at = 0; at < pairs.length; at += FIELDS) {
        diagonal[pairs[at]] += Float.intBitsToFloat(pairs[at + 2]);
        diagonal[pairs[at + 1]] += Float.intBitsToFloat(pairs[at + 2]);
      }
      return diagonal;
    }

    double total(float[] x) {
      double total = 0;
      for (double part : energy(x)) {
        total += part;
      }
      return total;
    }

    /** Each vertex's part of a vector's energy. */
    double[] energy(float[] x) {
      double[] energy = new double[x.length];
      Arrays.setAll(energy, v -> (double) ground[v] * x[v] * x[v]);
      for (int at = 0; at < pairs.length; at += FIELDS) {
        double drop = x[pairs[at]] - x[pairs[at + 1]];
        double half = Float.intBitsToFloat(pairs[at + 2]) * drop * drop / 2;
        energy[pairs[at]] += half;
        energy[pairs[at + 1]] += half;
      }
      return energy;
    }
  }

  private final Comparison comparison;
  private final Chosen members;
  private final List<Form> forms = new ArrayList<>();

  /** The vertices are ascending. */
  Region(Comparison comparison, int[] vertices) {
    this.comparison = comparison;
    this.members = new Chosen(vertices, comparison.tiles());
  }

  /** For one side's region. */
  static int entries(Comparison comparison) {
    return (int)
        Math.min(MOST_ENTRIES, LEAST_ENTRIES + comparison.exact().count() / PAIRS_A_FURTHER_ENTRY);
  }

  int[] vertices() {
    return members.vertices();
  }

  /** A vector's value at any vertex of the share. */
  float valueAt(float[] x, int v) {
    return members.oneIfHas(v) == 0 ? 0 : x[members.place(v)];
  }

  /** Adds these amounts, of either sign, to the weights of some of the sample's pairs. */
  void change(EdgeList amounts) {
    IntArrayList pairs = new IntArrayList(kept().pairs);
    float[] ground = kept().ground;
    for (int i = 0; i < amounts.size(); i++) {
      int u = amounts.from()[i];
      int v = amounts.to()[i];
      int inside = members.oneIfHas(u) + members.oneIfHas(v);
      if (inside == 2) {
        pairs.add(members.place(u));
        pairs.add(members.place(v));
        pairs.add(Float.floatToRawIntBits(amounts.weight()[i]));
      } else if (inside == 1) {
        ground[members.place(members.oneIfHas(u) > 0 ? u : v)] += amounts.weight()[i];
      }
    }
    forms.set(1, new Form(pairs.toIntArray(), ground));
  }

  Form exact() {
    return forms.getFirst();
  }

  Form kept() {
    return forms.getLast();
  }

  /**
   * Finds the numbers of the tile's members and of G's fields, each member's grounds in G and H,
   * and then the pairs of G and of H.
   */
  @Override
  public Reader open(int from, int to) {
    if (members.hasNone(from, to)) {
      return SKIP;
    }
    int first = members.place(from);
    int count = members.place(to) - first;
    Rows exact = new Rows(first, count);
    Rows kept = new Rows(first, count);
    return new Reader(
        true,
        (tile, isKept) -> members.visit(tile, isKept ? kept : exact),
        () -> {
          IntArrayList found = IntArrayList.of(count, exact.pairs.size());
          for (int i = 0; i < count; i++) {
            double ground = comparison.ground(vertices()[first + i], exact.degree[i]);
            found.add(Float.floatToRawIntBits((float) (ground + exact.leaving[i])));
            found.add(Float.floatToRawIntBits((float) (ground + kept.leaving[i])));
          }
          found.addAll(exact.pairs);
          found.addAll(kept.pairs);
          return found.toIntArray();
        },
        members);
  }

  @Override
  public void finish(List<int[]> byTile) {
    float[] exactGround = new float[vertices().length];
    float[] keptGround = new float[vertices().length];
    List<int[]> exact = new ArrayList<>();
    List<int[]> kept = new ArrayList<>();
    int place = 0;
    for (int[] found : byTile.stream().filter(found -> found.length > 0).toList()) {
      int at = 2;
      for (int end = place + found[0]; place < end; place++) {
        exactGround[place] = Float.intBitsToFloat(found[at++]);
        keptGround[place] = Float.intBitsToFloat(found[at++]);
      }
      exact.add(Arrays.copyOfRange(found, at, at + found[1]));
      kept.add(Arrays.copyOfRange(found, at + found[1], found.length));
    }
    forms.add(new Form(Scan.joined(exact), exactGround));
    forms.add(new Form(Scan.joined(kept), keptGround));
  }

  /** One graph's rows at the members in one tile. */
  private final class Rows implements Chosen.Visitor {
    private final int first;
    private final double[] degree;
    private final double[] leaving;
    private final IntArrayList pairs = new IntArrayList();

    Rows(int first, int count) {
      this.first = first;
      this.degree = new double[count];
      this.leaving = new double[count];
    }

    @Override
    public void visit(int v, int other, float weight) {
      int place = members.place(v);
      int isInside = members.oneIfHas(other);
      degree[place - first] += weight;
      leaving[place - first] += Magnitudes.times(1 - isInside, weight);
      if ((isInside & v - other >>> 31) > 0) {
        pairs.add(place);
        pairs.add(members.place(other));
        pairs.add(Float.floatToRawIntBits(weight));
      }
    }
  }
}
