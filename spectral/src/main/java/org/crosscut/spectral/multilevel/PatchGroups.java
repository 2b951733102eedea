package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.Neighbours;
import org.crosscut.spectral.refine.Tally;

/**
 * Joins a tile's {@link Patches} into communities, by votes among the patches.
 *
 * <p>Their links are summed from a sample of the rows. Each patch then keeps joining the group to
 * which it has most weight beyond chance (the local moves of Blondel and others, 2008). That weight
 * is divided by the root of the group's volume, or the first community to form would take the still
 * single patches of the next.
 */
final class PatchGroups {
  private static final int ROWS_A_PATCH = 48;
  private static final int MOST_SWEEPS = 16;

  /** Under 1, so that a community that fills its tile still holds together. */
  private static final double RESOLUTION = 0.5;

  /** The share that a group must keep of its votes for any of the tile's patches. */
  private static final double CLEAR_SHARE = 0.6;

  /** Added to a patch, this makes an index of the negative labels too. */
  private static final int OFFSET = -Regions.FREE;

  private final int count;
  private final Tally tally;

  // The links between patches, in compressed rows.
  private final int[] start;
  private final IntArrayList other = new IntArrayList();
  private final FloatArrayList weight = new FloatArrayList();

  // By patch: its votes for itself, for any patch, for the tile, and for all that take part.
  private final double[] inside;
  private final double[] volume;
  private final double[] near;
  private final double[] all;

  private final int[] group;

  private PatchGroups(int count) {
    this.count = count;
    this.tally = new Tally.Pool(OFFSET + count).take();
    this.start = new int[count + 1];
    this.inside = new double[count];
    this.volume = new double[count];
    this.near = new double[count];
    this.all = new double[count];
    this.group = new int[count];
    Arrays.setAll(group, patch -> patch);
  }

  /** By patch, its community, or -1 if that is not clear. */
  static Numbering of(Graph graph, int[] patch, int count) {
    PatchGroups groups = new PatchGroups(count);
    groups.link(graph, patch);
    groups.vote();
    return groups.clear();
  }

  private void link(Graph graph, int[] patch) {
    int stride = Math.max(1, patch.length / (2 * ROWS_A_PATCH * Math.max(1, count)));
    int[] sampled = new int[patch.length / stride];
    for (int i = 0; i < sampled.length; i++) {
      sampled[i] = patch[i * stride];
    }
    Members members = Members.of(sampled, sampled.length, count);
    int[] rows = members.index();
    for (int i = 0; i < rows.length; i++) {
      rows[i] = rows[i] * stride;
    }
    Neighbours neighbours = new Neighbours(graph);
    for (int own = 0; own < count; own++) {
      neighbours.clear();
      neighbours.addRows(rows, members.start()[own], members.start()[own + 1]);
      int[] heard = neighbours.lookUp(patch);
      float[] votes = neighbours.weights();
      for (int e = 0; e < neighbours.size(); e++) {
        tally.add(OFFSET + heard[e], votes[e]);
      }
      takeRow(own);
    }
  }

  private void takeRow(int own) {
    for (int place = 0; place < tally.size(); place++) {
      int patch = tally.label(place) - OFFSET;
      double votes = tally.sum(OFFSET + patch);
      volume[own] += patch >= 0 ? votes : 0;
      if (patch >= 0 && patch != own) {
        other.add(patch);
        weight.add((float) votes);
      }
    }
    start[own + 1] = other.size();
    inside[own] = tally.sum(OFFSET + own);
    near[own] = volume[own] + tally.sum(OFFSET + Regions.FREE);
    all[own] = near[own] + tally.sum(OFFSET + Regions.OUT);
    tally.clear();
  }

  /** The seeds were drawn in no order, so all communities form at about the same time. */
  private void vote() {
    double[] held = volume.clone();
    double chance = RESOLUTION / Arrays.stream(volume).sum();
    boolean moved = true;
    for (int sweep = 0; moved && sweep < MOST_SWEEPS; sweep++) {
      moved = false;
      for (int patch = 0; patch < count; patch++) {
        held[group[patch]] -= volume[patch];
        int best = closest(patch, held, chance * volume[patch]);
        held[best] += volume[patch];
        moved |= best != group[patch];
        group[patch] = best;
      }
    }
  }

  private int closest(int patch, double[] held, double chance) {
    tallyGroups(patch);
    int best = group[patch];
    double most = 0;
    for (int place = 0; place < tally.size(); place++) {
      int candidate = tally.label(place);
      double gain = tally.sum(candidate) - chance * held[candidate];
      double score = gain / Math.pow(held[candidate] + volume[patch], 0.5);
      if (score > most) {
        most = score;
        best = candidate;
      }
    }
    return best;
  }

  private void tallyGroups(int patch) {
    int[] others = other.elements();
    float[] votes = weight.elements();
    tally.clear();
    for (int link = start[patch]; link < start[patch + 1]; link++) {
      tally.add(group[others[link]], votes[link]);
    }
  }

  /** Numbers the groups that keep enough, both of their votes in the tile and of all. */
  private Numbering clear() {
    double[] kept = new double[count];
    for (int patch = 0; patch < count; patch++) {
      tallyGroups(patch);
      kept[group[patch]] += inside[patch] + tally.sum(group[patch]);
    }
    double[] heard = byGroup(volume);
    double[] inTile = byGroup(near);
    double[] cast = byGroup(all);
    int[] number = new int[count];
    int found = 0;

    for (int g = 0; g < count; g++) {
      boolean isClear =
          kept[g] > CLEAR_SHARE * heard[g]
              && kept[g] * inTile[g] > Tile.QUORUM * heard[g] * cast[g];
      number[g] = isClear ? found++ : -1;
    }
    return new Numbering(Arrays.stream(group).map(g -> number[g]).toArray(), found);
  }

  private double[] byGroup(double[] byPatch) {
    double[] sums = new double[count];
    for (int patch = 0; patch < count; patch++) {
      sums[group[patch]] += byPatch[patch];
    }
    return sums;
  }
}
