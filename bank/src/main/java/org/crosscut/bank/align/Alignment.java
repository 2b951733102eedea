package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.Parallel;

/**
 * A bank's vertices as agreed with its peers: the accounts in its share, and those that any pays.
 *
 * @param id by pseudonym, the account's id in the {@link NameSource}
 * @param paidBy by peer, the pseudonyms that it pays, ascending
 */
@SuppressWarnings("ArrayRecordComponent")
public record Alignment(int[] id, int[][] paidBy) {

  /**
   * Merges the unknown accounts into the known ones.
   *
   * @param vertices the places in the roll that count
   * @param sides by peer, all of them done
   * @param firstAdded the id of the first that was unknown
   */
  static Alignment of(
      Roll own, BitSet vertices, Unknown unknown, List<List<PayeeSide>> sides, int firstAdded) {
    BitSet paid = new BitSet();
    sides.forEach(its -> its.forEach(side -> Arrays.stream(side.lacking()).forEach(paid::set)));
    Roll added = unknown.roll(paid);
    int[] id = new int[vertices.cardinality() + added.size()];
    int[] ofPlace = new int[own.size()];
    int[] ofNumber = new int[paid.length()];
    for (int i = 0, place = 0, next = 0; i <= added.size(); i++) {
      int end = i == added.size() ? own.size() : own.rank(added.hash()[i], added.check()[i]);
      for (; place < end; place++) {
        ofPlace[place] = next;
        if (vertices.get(place)) id[next++] = own.id()[place];
      }
      if (i < added.size()) {
        ofNumber[added.id()[i]] = next;
        id[next++] = firstAdded + added.id()[i];
      }
    }
    List<int[]> paidBy =
        Parallel.map(sides.size(), peer -> pseudonyms(sides.get(peer), ofPlace, ofNumber));
    return new Alignment(id, paidBy.toArray(int[][]::new));
  }

  private static int[] pseudonyms(List<PayeeSide> slices, int[] ofPlace, int[] ofNumber) {
    int[] list =
        new int
            [slices.stream().mapToInt(side -> side.known().length + side.lacking().length).sum()];
    int size = 0;
    for (PayeeSide side : slices) {
      int from = size;
      for (int place : side.known()) list[size++] = ofPlace[place];
      for (int number : side.lacking()) list[size++] = ofNumber[number];
      if (side.lacking().length > 0) Arrays.sort(list, from, size);
    }
    return list;
  }
}
