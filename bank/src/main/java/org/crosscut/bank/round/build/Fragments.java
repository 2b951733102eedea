package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * Merges the labels that share one community, from a sample of the pairs.
 *
 * <p>After a few sweeps a large community has hundreds of labels, whose accounts pay each other far
 * more than chance would have it. The graph of those labels is small, so one thread groups them, by
 * the local moves of Blondel, Guillaume, Lambiotte and Lefebvre (2008). A group must beat chance by
 * a margin, which bounds its size: a label that is spread over the whole bank attracts none.
 */
final class Fragments {
  private static final int PAIRS_A_SAMPLED_ONE = 16;
  private static final int FEWEST_SAMPLED = 1 << 16;
  private static final int MOST_SAMPLED = 1 << 20;

  /** A label with fewer sampled pairs to others stays as it is. */
  private static final int FEWEST_LEAVING = 4;

  private static final double MARGIN_OVER_CHANCE = 1.5;
  private static final int SWEEPS = 6;
  private static final int GRAIN = 1 << 15;

  private final Graph labels;
  private final int ends;

  /** By label, the sampled pairs' ends that it has. */
  private final int[] volume;

  private final int[] group;
  private final int[] volumeOfGroup;

  /** By group, the weight to it from the label that is moving; otherwise zero. */
  private final float[] pull;

  private Fragments(int[] endsOfPairs, int count) {
    EdgeList edges = new EdgeList(endsOfPairs.length / 2);
    this.volume = new int[count];
    for (int i = 0; i < endsOfPairs.length; i += 2) {
      edges.add(endsOfPairs[i], endsOfPairs[i + 1], 1);
      volume[endsOfPairs[i]]++;
      volume[endsOfPairs[i + 1]]++;
    }
    this.labels = Graph.build(Team.SOLO, Partition.even(count, 1), List.of(edges));
    this.ends = endsOfPairs.length;
    this.group = new int[count];
    Arrays.setAll(group, label -> label);
    this.volumeOfGroup = volume.clone();
    this.pull = new float[count];
  }

  /** The part of a bank's pairs that the sample should have. */
  static double sampledPart(long pairs) {
    return (double) Math.clamp(pairs / PAIRS_A_SAMPLED_ONE, FEWEST_SAMPLED, MOST_SAMPLED) / pairs;
  }

  /**
   * Renames each label after its group. The order of the sample does not matter.
   *
   * @param sample the labels at both ends of the sampled pairs
   */
  static void mergeInPlace(int[] sample, int[] label) {
    int[] renamings = renamings(sample);
    Int2IntOpenHashMap renamed = new Int2IntOpenHashMap(renamings.length);
    for (int i = 0; i < renamings.length; i += 2) {
      renamed.put(renamings[i], renamings[i + 1]);
    }
    Parallel.forRange(
        label.length,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            label[id] = renamed.getOrDefault(label[id], label[id]);
          }
        });
  }

  /** Pairs of an old label and its new one. */
  private static int[] renamings(int[] sample) {
    Int2IntOpenHashMap number = new Int2IntOpenHashMap();
    Arrays.stream(sample).forEach(label -> number.put(label, 0));
    int[] names = number.keySet().toIntArray();
    Arrays.sort(names);
    for (int i = 0; i < names.length; i++) {
      number.put(names[i], i);
    }
    int[] group = new Fragments(Arrays.stream(sample).map(number).toArray(), names.length).group();
    IntArrayList renamings = new IntArrayList();
    for (int i = 0; i < names.length; i++) {
      if (group[i] != i) {
        renamings.add(names[i]);
        renamings.add(names[group[i]]);
      }
    }
    return renamings.toIntArray();
  }

  /** A label that keeps most of its pairs to itself is a whole community already. */
  private int[] group() {
    double[] leaving = labels.degrees();
    for (int sweep = 0; sweep < SWEEPS; sweep++) {
      for (int label = 0; label < group.length; label++) {
        if (leaving[label] >= FEWEST_LEAVING && 2 * leaving[label] >= volume[label]) {
          move(label);
        }
      }
    }
    return group;
  }

  private void move(int label) {
    int from = labels.start()[label];
    int to = labels.start()[label + 1];
    volumeOfGroup[group[label]] -= volume[label];
    for (int e = from; e < to; e++) {
      pull[group[labels.target()[e]]] += labels.weight()[e];
    }
    double price = MARGIN_OVER_CHANCE * volume[label] / ends;
    double bestGain = 0;
    int best = label;
    for (int e = from; e < to; e++) {
      int candidate = group[labels.target()[e]];
      double gain = pull[candidate] - price * volumeOfGroup[candidate];
      best = gain > bestGain ? candidate : best;
      bestGain = Math.max(bestGain, gain);
      pull[candidate] = 0;
    }
    group[label] = best;
    volumeOfGroup[best] += volume[label];
  }
}
