package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.GraphPatch;
import org.crosscut.protocol.wire.Patch;
import org.crosscut.protocol.wire.Upload;

/**
 * Takes the banks' {@link Patch}es to the merged rows. The ranks take turns to read their parts. A
 * pair with a ghost goes to the rank that knows its vertex, and then each pair goes to the ranks of
 * both its ends. Between ranks a pair is three numbers: a vertex, its far end and a step or code.
 */
final class Patches {
  private final Team team;
  private final Tiling tiling;
  private final Ghosts ghosts;

  // By rank.
  private final IntArrayList[] toHolder;
  private final IntArrayList[] toOwner;

  private Patches(Merged merged) {
    this.team = merged.graph().team();
    this.tiling = merged.tiling();
    this.ghosts = merged.ghosts();
    this.toHolder = new IntArrayList[team.size()];
    this.toOwner = new IntArrayList[team.size()];
    Arrays.setAll(toHolder, _ -> new IntArrayList());
    Arrays.setAll(toOwner, _ -> new IntArrayList());
  }

  /** All that these indexes add to the graph, if anything. Collective. */
  static Optional<GraphPatch> of(Merged merged, List<Upload> indexes, Parts parts) {
    if (indexes.stream().noneMatch(index -> index.terms().isPatched())) return Optional.empty();
    Patches patches = new Patches(merged);
    patches.read(indexes, parts);
    patches.findGhosts();
    GraphPatch patch = new GraphPatch(merged.graph());
    for (int[] entries : patches.exchange(patches.toOwner)) {
      for (int i = 0; i < entries.length; i += 3) {
        patch.set(entries[i], entries[i + 1], entries[i + 2]);
      }
    }
    return Optional.of(patch);
  }

  private void read(List<Upload> indexes, Parts parts) {
    List<Parts.Part> mine = new ArrayList<>();
    for (int bank = 0, turn = 0; bank < indexes.size(); bank++) {
      Upload index = indexes.get(bank);
      if (team.rank() == 0) deal(bank, index.terms().mended());
      for (int number = index.firstPatch(); number < index.parts(); number++) {
        if (turn++ % team.size() == team.rank()) mine.add(new Parts.Part(bank, number));
      }
    }
    Patch[] read = new Patch[mine.size()];
    parts.fetch(mine, (body, i) -> read[i] = indexes.get(mine.get(i).bank()).header().patch(body));
    for (int i = 0; i < read.length; i++) deal(mine.get(i).bank(), read[i]);
  }

  private void deal(int bank, Patch patch) {
    int first = tiling.banks().first(bank);
    for (int i = 0; i < patch.size(); i++) {
      int vertex = first + patch.row()[i];
      int ghost = patch.target()[i] - tiling.banks().count(bank);
      if (ghost < 0) {
        sendToBothEnds(vertex, first + patch.target()[i], patch.step()[i], 0);
      } else {
        add(toHolder[ghosts.holder(bank, ghost)], vertex, ghost, patch.step()[i]);
      }
    }
  }

  private void findGhosts() {
    Column.Coder coder = new Column.Coder();
    for (int[] pairs : exchange(toHolder)) {
      for (int i = 0; i < pairs.length; i += 3) {
        int payee = ghosts.vertex(tiling.banks().owner(pairs[i]), pairs[i + 1], coder);
        sendToBothEnds(pairs[i], payee, pairs[i + 2], EntryCode.PAID);
      }
    }
  }

  private void sendToBothEnds(int vertex, int far, int step, int paid) {
    add(toOwner[tiling.vertices().owner(vertex)], vertex, far, EntryCode.ofStep(step));
    add(toOwner[tiling.vertices().owner(far)], far, vertex, EntryCode.ofStep(step) | paid);
  }

  private static void add(IntArrayList list, int vertex, int far, int weight) {
    list.add(vertex);
    list.add(far);
    list.add(weight);
  }

  private int[][] exchange(IntArrayList[] byRank) {
    return Collectives.exchange(
        team, Arrays.stream(byRank).map(IntArrayList::toIntArray).toArray(int[][]::new));
  }
}
