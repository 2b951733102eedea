package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/** Nested sets of accounts while they are collected. They are numbered from 1, and zero is none. */
final class Forest {
  final IntArrayList parents = IntArrayList.of(0);
  final DoubleArrayList cuts = DoubleArrayList.of(0);

  /** One for a set that is to be measured. Any other may only be part of one. */
  final IntArrayList isWeak = IntArrayList.of(0);

  // Rising accounts, and the smallest set that holds each.
  final IntArrayList members = new IntArrayList();
  final IntArrayList setOf = new IntArrayList();

  /** One more than the last set's number. */
  int count() {
    return parents.size();
  }

  /** Returns the set's number. */
  int add(int parent, double cut, boolean weak) {
    parents.add(parent);
    cuts.add(cut);
    isWeak.add(weak ? 1 : 0);
    return count() - 1;
  }

  /** The set that holds this one and is in no other. */
  int top(int set) {
    int parent = parents.getInt(set);
    return parent == 0 ? set : top(parent);
  }

  void addMember(int account, int set) {
    members.add(account);
    setOf.add(set);
  }

  /** The other's sets and members must come after these. */
  void addAll(Forest other) {
    int before = count() - 1;
    for (int set = 1; set < other.count(); set++) {
      int parent = other.parents.getInt(set);
      var _ =
          add(
              parent == 0 ? 0 : before + parent,
              other.cuts.getDouble(set),
              other.isWeak.getInt(set) > 0);
    }
    members.addAll(other.members);
    other.setOf.forEach(set -> setOf.add(before + set));
  }

  /** At every rank, that of the one rank which has any set. Collective. */
  Forest shared(Team team) {
    Forest all = new Forest();
    all.parents.addElements(
        1, Collectives.allGather(team, parents.subList(1, count()).toIntArray()));
    all.cuts.addElements(1, Collectives.allGather(team, cuts.subList(1, count()).toDoubleArray()));
    all.isWeak.addElements(1, Collectives.allGather(team, isWeak.subList(1, count()).toIntArray()));
    all.members.addElements(0, Collectives.allGather(team, members.toIntArray()));
    all.setOf.addElements(0, Collectives.allGather(team, setOf.toIntArray()));
    return all;
  }

  /** Leaves out the sets that are not weak, and numbers the others as the result has them. */
  WeakSets weakSets() {
    int[] number = new int[count()];
    Forest weak = new Forest();
    IntStream.range(1, count()).forEach(set -> number[set] = -1);
    IntStream.range(1, count()).forEach(set -> renumber(set, number, weak));
    for (int i = 0; i < members.size(); i++) {
      int set = number[setOf.getInt(i)];
      if (set > 0) weak.addMember(members.getInt(i), set);
    }
    return new WeakSets(
        weak.members.toIntArray(),
        weak.setOf.toIntArray(),
        weak.parents.toIntArray(),
        weak.cuts.toDoubleArray());
  }

  private int renumber(int set, int[] number, Forest weak) {
    if (number[set] < 0) {
      int parent = renumber(parents.getInt(set), number, weak);
      number[set] = isWeak.getInt(set) == 0 ? parent : weak.add(parent, cuts.getDouble(set), true);
    }
    return number[set];
  }
}
