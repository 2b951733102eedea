package org.crosscut.hub.flows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Counts;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.flows.FlowLinks;

/**
 * All banks' links and joints of one list. An account is its bank, and then its pseudonym there.
 */
final class LinkGraph {
  static final long NOBODY = -1;
  private static final int GRAIN = 1 << 16;

  final long[] payers;
  final long[] payees;
  final int[] weights;

  // By link, its place in the upload of each end's bank.
  final int[] placesAtPayer;
  final int[] placesAtPayee;

  /** Joint j has the <em>halves</em> 2j and 2j + 1. By half, its link. */
  final int[] linkAt;

  // By joint.
  final int[] scores;
  final boolean[] isPassedOn;

  /** By bank, how many accounts all earlier ones have; and then all. */
  private final int[] firstAccounts;

  /** One bank's lists. */
  record Upload(int bank, List<FlowLinks> lists) {
    /** Where a list's links begin among all. */
    int firstPlace(int list) {
      return lists.stream().limit(list).mapToInt(FlowLinks::size).sum();
    }
  }

  /**
   * A stretch of an upload's links, all between the same two banks, and the first's number here.
   */
  private record Lane(int from, int to, int first) {}

  /** By the paying and the paid bank, the first link and the end of those between them. */
  private final Map<List<Integer>, int[]> ranges = new HashMap<>();

  private int size;

  LinkGraph(int banks, List<Upload> uploads, int list) {
    List<List<Lane>> lanes =
        uploads.stream().map(one -> lanes(one.bank, one.lists.get(list))).toList();
    int[] firstJoints = new int[uploads.size() + 1];
    this.firstAccounts = new int[banks + 1];
    for (int i = 0; i < uploads.size(); i++) {
      Upload upload = uploads.get(i);
      firstJoints[i] = upload.lists.get(list).joints().size();
      firstAccounts[upload.bank] = accountsOf(upload, list);
    }
    Counts.toStartsInPlace(firstAccounts);
    this.scores = new int[Counts.toStartsInPlace(firstJoints)];
    this.isPassedOn = new boolean[scores.length];
    this.linkAt = new int[2 * scores.length];
    this.payers = new long[size];
    this.payees = new long[size];
    this.weights = new int[size];
    this.placesAtPayer = new int[size];
    this.placesAtPayee = new int[size];
    Arrays.fill(payers, NOBODY);
    Arrays.fill(payees, NOBODY);
    Parallel.forEach(uploads.size(), i -> add(uploads.get(i), list, lanes.get(i), firstJoints[i]));
  }

  static int bankOf(long account) {
    return (int) (account >>> Integer.SIZE);
  }

  /** Above the pseudonyms of a list's accounts. */
  private static int accountsOf(Upload upload, int list) {
    FlowLinks links = upload.lists.get(list);
    int most = FlowLinks.NOBODY;
    for (int link = 0; link < links.size(); link++) {
      most = Math.max(most, Math.max(links.payers()[link], links.payees()[link]));
    }
    if (most >= 2L * upload.firstPlace(upload.lists.size())) {
      throw new FormatException(
          "bank " + upload.bank + " numbers more accounts than its links have");
    }
    return most + 1;
  }

  private List<Lane> lanes(int bank, FlowLinks upload) {
    List<Lane> lanes = new ArrayList<>();
    for (int from = 0, to = 0; from < upload.size(); from = to) {
      int lane = upload.lanes()[from];
      while (to < upload.size() && upload.lanes()[to] == lane) to++;
      List<Integer> banks = lane % 2 == 0 ? List.of(bank, lane / 2) : List.of(lane / 2, bank);
      lanes.add(new Lane(from, to, open(banks, to - from)));
    }
    return lanes;
  }

  /** Returns the first link between two banks, for whichever of them comes first or second. */
  private int open(List<Integer> banks, int count) {
    int[] range = ranges.computeIfAbsent(banks, _ -> new int[] {size, size + count});
    if (range[1] - range[0] != count) {
      throw new FormatException(
          "banks %s sent %d and %d of the same links".formatted(banks, range[1] - range[0], count));
    }
    size = Math.max(size, range[1]);
    return range[0];
  }

  /** No two banks write the same end. */
  private void add(Upload upload, int list, List<Lane> lanes, int firstJoint) {
    FlowLinks links = upload.lists.get(list);
    long bank = (long) upload.bank << Integer.SIZE;
    int firstPlace = upload.firstPlace(list);
    int[] numbers = new int[links.size()];
    for (Lane lane : lanes) {
      for (int place = lane.from, link = lane.first; place < lane.to; place++, link++) {
        numbers[place] = link;
        if (links.payers()[place] != FlowLinks.NOBODY) {
          payers[link] = bank | links.payers()[place];
          placesAtPayer[link] = firstPlace + place;
          weights[link] = links.weights()[place];
        }
        if (links.payees()[place] != FlowLinks.NOBODY) {
          payees[link] = bank | links.payees()[place];
          placesAtPayee[link] = firstPlace + place;
        }
      }
    }
    int next = firstJoint;
    for (FlowLinks.Joint joint : links.joints()) {
      linkAt[2 * next] = numbers[joint.first()];
      linkAt[2 * next + 1] = numbers[joint.second()];
      isPassedOn[next] = joint.isPassedOn();
      scores[next++] = joint.score();
    }
  }

  int size() {
    return size;
  }

  /** Above each {@link #numberOf}. */
  int accounts() {
    return firstAccounts[firstAccounts.length - 1];
  }

  int numberOf(long account) {
    return firstAccounts[bankOf(account)] + (int) account;
  }

  /** Whether both its banks have it. */
  boolean isWhole(int link) {
    return payers[link] != NOBODY && payees[link] != NOBODY;
  }

  /**
   * By link, a hash of its surroundings. Coarse scores often tie, and pseudonyms change each night,
   * so ties go by this: the same payments then give the same flows.
   */
  int[] looks() {
    int[] looks = new int[size];
    Parallel.forRange(
        size,
        GRAIN,
        (from, to) -> {
          for (int link = from; link < to; link++) {
            looks[link] =
                (int) Hashing.mix(weights[link], bankOf(payers[link]), bankOf(payees[link]));
          }
        });
    for (int reach = 0; reach < 3; reach++) {
      int[] near = Tables.select(looks, linkAt);
      for (int half = 0; half < near.length; half++)
        near[half] = (int) Hashing.mix(scores[half / 2], near[half]);
      for (int half = 0; half < near.length; half++) looks[linkAt[half]] += near[half ^ 1];
    }
    return looks;
  }
}
