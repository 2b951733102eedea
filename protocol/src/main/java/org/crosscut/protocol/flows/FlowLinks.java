package org.crosscut.protocol.flows;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * From a bank to the hub: its ends of the links that were chosen for one list, and their joints.
 * The two banks of a link give it the same place among those from the one to the other, so neither
 * learns the other's pseudonym.
 *
 * <pre>
 * Upload = Envelope("flow-links", 1, Symbols(Links{3}))             the last is empty
 * Links  = count Link{count} count Joint{count}
 * Link   = laneGap weight:signed 0 [payer] [payee + 1]      own ends only
 * Joint  = firstGap second score:signed isPassedOn
 * </pre>
 *
 * <p>The arrays are by link.
 *
 * @param lanes ascend. Each is twice the other end's bank, plus one if that is another bank and
 *     pays.
 * @param joints by ascending first link
 */
@SuppressWarnings("ArrayRecordComponent")
public record FlowLinks(
    int[] lanes, int[] weights, int[] payers, int[] payees, List<Joint> joints) {
  public static final String TOPIC = "flow-links";

  /** In place of a pseudonym: the account is another bank's, or this bank denies the link. */
  public static final int NOBODY = -1;

  private static final int COUNT = 0;
  private static final int LANE = 1;
  private static final int WEIGHT = 2;
  private static final int UNUSED = 3;
  private static final int ACCOUNT = 4;
  private static final int FIRST = 5;
  private static final int SECOND = 6;
  private static final int SCORE = 7;
  private static final int PASSED_ON = 8;

  /** With room for so many links, and no joint yet. */
  public static FlowLinks blank(int links) {
    return new FlowLinks(
        new int[links], new int[links], new int[links], new int[links], new ArrayList<>());
  }

  public int size() {
    return lanes.length;
  }

  /**
   * Of two links, by their places.
   *
   * @param isPassedOn whether one pays on a like amount to what the other brought
   */
  public record Joint(int first, int second, int score, boolean isPassedOn) {}

  public static int lane(int bank, boolean isIncoming) {
    return 2 * bank + (isIncoming ? 1 : 0);
  }

  /**
   * Only a spanning forest of the joints counts, in which the strongest go first. So a bank need
   * send no joint that its own forest leaves out.
   */
  public static int strength(int score, int oneWeight, int otherWeight) {
    return 128 * (score + Math.min(oneWeight, otherWeight)) + Math.max(oneWeight, otherWeight);
  }

  public static byte[] encode(List<FlowLinks> byList, int bank) {
    SymbolWriter out = new SymbolWriter();
    byList.forEach(links -> links.write(out, bank));
    blank(0).write(out, bank);
    return out.seal(TOPIC, 1);
  }

  private void write(SymbolWriter out, int bank) {
    out.put(COUNT, size());
    for (int link = 0, lane = 0; link < size(); link++) {
      out.put(LANE, lanes[link] - lane);
      lane = lanes[link];
      out.putSigned(WEIGHT, weights[link]);
      out.put(UNUSED, 0);
      if (hasPayer(lane)) out.put(ACCOUNT, payers[link]);
      if (hasPayee(lane, bank)) out.put(ACCOUNT, payees[link] + 1);
    }

    out.put(COUNT, joints.size());
    int first = 0;
    for (Joint joint : joints) {
      out.put(FIRST, joint.first - first);
      first = joint.first;
      out.put(SECOND, joint.second);
      out.putSigned(SCORE, joint.score);
      out.put(PASSED_ON, joint.isPassedOn ? 1 : 0);
    }
  }

  /** By {@link FlowList#SHARED}. */
  public static List<FlowLinks> decode(byte[] bytes, int bank) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    List<FlowLinks> byList = FlowList.SHARED.stream().map(_ -> read(in, bank)).toList();
    var _ = read(in, bank);
    in.expectEnd();
    return byList;
  }

  private static FlowLinks read(SymbolReader in, int bank) {
    FlowLinks all = blank(in.getCount(COUNT));
    for (int link = 0, lane = 0; link < all.size(); link++) {
      lane += in.get(LANE);
      all.lanes[link] = lane;
      all.weights[link] = in.getSigned(WEIGHT);
      var _ = in.get(UNUSED);
      all.payers[link] = hasPayer(lane) ? in.get(ACCOUNT) : NOBODY;
      all.payees[link] = hasPayee(lane, bank) ? in.get(ACCOUNT) - 1 : NOBODY;
    }
    for (int left = in.get(COUNT), first = 0; left > 0; left--) {
      first += in.getBelow(FIRST, all.size() - first);
      all.joints.add(
          new Joint(
              first, in.getBelow(SECOND, all.size()), in.getSigned(SCORE), in.get(PASSED_ON) == 1));
    }
    return all;
  }

  private static boolean hasPayer(int lane) {
    return lane % 2 == 0;
  }

  private static boolean hasPayee(int lane, int bank) {
    return !hasPayer(lane) || lane == lane(bank, false);
  }
}
