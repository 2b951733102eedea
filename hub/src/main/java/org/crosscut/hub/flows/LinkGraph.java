package org.crosscut.hub.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.flows.FlowLinks;

/**
 * All banks' links and joints of one list. An account is its bank, and then its pseudonym there.
 */
final class LinkGraph {
  private static final long NOBODY = -1;

  final LongArrayList payers = new LongArrayList();
  final LongArrayList payees = new LongArrayList();
  final IntArrayList weights = new IntArrayList();

  // By link, its place in the upload of each end's bank.
  final IntArrayList placesAtPayer = new IntArrayList();
  final IntArrayList placesAtPayee = new IntArrayList();

  // By joint.
  final IntArrayList firsts = new IntArrayList();
  final IntArrayList seconds = new IntArrayList();
  final IntArrayList scores = new IntArrayList();
  final BitSet passedOn = new BitSet();

  /** By the paying and the paid bank, the first link and the end of those between them. */
  private final Map<List<Integer>, int[]> lanes = new HashMap<>();

  static int bankOf(long account) {
    return (int) (account >>> Integer.SIZE);
  }

  /** {@code firstPlace} is where these links begin in the bank's upload. */
  void add(int bank, FlowLinks upload, int firstPlace) {
    List<FlowLinks.Link> links = upload.links();
    int[] numbers = new int[links.size()];
    for (int from = 0, to = 0; from < links.size(); from = to) {
      int lane = links.get(from).lane();
      while (to < links.size() && links.get(to).lane() == lane) to++;
      int first =
          open(lane % 2 == 0 ? List.of(bank, lane / 2) : List.of(lane / 2, bank), to - from);
      for (int place = from; place < to; place++) {
        numbers[place] = first + place - from;
        set(numbers[place], bank, links.get(place), firstPlace + place);
      }
    }
    for (FlowLinks.Joint joint : upload.joints()) {
      if (joint.isPassedOn()) passedOn.set(scores.size());
      firsts.add(numbers[joint.first()]);
      seconds.add(numbers[joint.second()]);
      scores.add(joint.score());
    }
  }

  /** Returns the first link between two banks, for whichever of them comes first or second. */
  private int open(List<Integer> banks, int count) {
    int[] range = lanes.computeIfAbsent(banks, _ -> new int[] {size(), size() + count});
    if (range[1] - range[0] != count) {
      throw new FormatException(
          "banks %s sent %d and %d of the same links".formatted(banks, range[1] - range[0], count));
    }
    while (size() < range[1]) {
      payers.add(NOBODY);
      payees.add(NOBODY);
    }
    List.of(weights, placesAtPayer, placesAtPayee).forEach(column -> column.size(size()));
    return range[0];
  }

  private void set(int number, long bank, FlowLinks.Link link, int place) {

    if (link.payer() != FlowLinks.NOBODY) {
      payers.set(number, bank << Integer.SIZE | link.payer());
      placesAtPayer.set(number, place);
      weights.set(number, link.weight());
    }
    if (link.payee() != FlowLinks.NOBODY) {
      payees.set(number, bank << Integer.SIZE | link.payee());
      placesAtPayee.set(number, place);
    }
  }

  int size() {
    return payers.size();
  }

  /** Whether both its banks have it. */
  boolean isWhole(int link) {
    return payers.getLong(link) != NOBODY && payees.getLong(link) != NOBODY;
  }

  /**
   * By link, a hash of its surroundings. Coarse scores often tie, and pseudonyms change each night,
   * so ties go by this: the same payments then give the same flows.
   */
  int[] looks() {
    int[] looks = new int[size()];
    Arrays.setAll(
        looks,
        link ->
            (int)
                Hashing.mix(
                    weights.getInt(link),
                    bankOf(payers.getLong(link)),
                    bankOf(payees.getLong(link))));
    for (int reach = 0; reach < 3; reach++) {
      int[] near = looks.clone();
      for (int joint = 0; joint < scores.size(); joint++) {
        int first = firsts.getInt(joint);
        int second = seconds.getInt(joint);
        looks[first] += (int) Hashing.mix(scores.getInt(joint), near[second]);
        looks[second] += (int) Hashing.mix(scores.getInt(joint), near[first]);
      }
    }
    return looks;
  }
}
