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
 * @param links by ascending {@link Link#lane}
 * @param joints by ascending first link
 */
public record FlowLinks(List<Link> links, List<Joint> joints) {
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

  /**
   * @param lane twice the other end's bank, plus one if that is another bank and pays
   */
  public record Link(int lane, int weight, int payer, int payee) {}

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
    new FlowLinks(List.of(), List.of()).write(out, bank);
    return out.seal(TOPIC, 1);
  }

  private void write(SymbolWriter out, int bank) {
    out.put(COUNT, links.size());
    int lane = 0;
    for (Link link : links) {
      out.put(LANE, link.lane - lane);
      lane = link.lane;
      out.putSigned(WEIGHT, link.weight);
      out.put(UNUSED, 0);
      if (hasPayer(lane)) out.put(ACCOUNT, link.payer);
      if (hasPayee(lane, bank)) out.put(ACCOUNT, link.payee + 1);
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
    List<Link> links = new ArrayList<>();
    for (int left = in.getCount(COUNT), lane = 0; left > 0; left--) {
      lane += in.get(LANE);
      int weight = in.getSigned(WEIGHT);
      var _ = in.get(UNUSED);
      links.add(
          new Link(
              lane,
              weight,
              hasPayer(lane) ? in.get(ACCOUNT) : NOBODY,
              hasPayee(lane, bank) ? in.get(ACCOUNT) - 1 : NOBODY));
    }
    List<Joint> joints = new ArrayList<>();
    for (int left = in.get(COUNT), first = 0; left > 0; left--) {
      first += in.getBelow(FIRST, links.size() - first);
      joints.add(
          new Joint(
              first,
              in.getBelow(SECOND, links.size()),
              in.getSigned(SCORE),
              in.get(PASSED_ON) == 1));
    }
    return new FlowLinks(links, joints);
  }

  private static boolean hasPayer(int lane) {
    return lane % 2 == 0;
  }

  private static boolean hasPayee(int lane, int bank) {
    return !hasPayer(lane) || lane == lane(bank, false);
  }
}
