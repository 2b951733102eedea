package org.crosscut.protocol.flows;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.jspecify.annotations.Nullable;

/**
 * From the hub to a bank: the shape of each listed flow in which it has an account. The bank
 * answers with its {@link org.crosscut.protocol.wire.RingOverlaps} with the flows of earlier
 * rounds.
 *
 * <pre>
 * Pictures = Envelope("flow-pictures", 2, Symbols(listed count Picture{count}))
 * Picture  = rankGap count bank{count} count (from to link + 1){count}
 * </pre>
 *
 * @param pictures by ascending rank
 * @param listed how many flows the hub lists in all. It is null in version 1, which is sent below
 *     {@link org.crosscut.base.Levels#GUARDS}.
 */
public record FlowPictures(List<Picture> pictures, @Nullable Integer listed) {
  public static final String TOPIC = "flow-pictures";
  public static final String OVERLAPS_TOPIC = "flow-overlaps";

  /** In place of a link in which the receiver has no end. */
  public static final int FOREIGN = -1;

  private static final int COUNT = 0;
  private static final int RANK = 1;
  private static final int BANK = 2;
  private static final int NODE = 3;
  private static final int LINK = 4;

  /** {@code banks} has the bank of each account, which arrows name by its place there. */
  public record Picture(int rank, List<Integer> banks, List<Arrow> arrows) {}

  /** {@code link} is its place among all the receiver's {@link FlowLinks}, list after list. */
  public record Arrow(int from, int to, int link) {}

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    if (listed != null) out.put(COUNT, listed);
    out.put(COUNT, pictures.size());
    int rank = 0;
    for (Picture picture : pictures) {
      out.put(RANK, picture.rank - rank);
      rank = picture.rank;
      out.put(COUNT, picture.banks.size());
      picture.banks.forEach(bank -> out.put(BANK, bank));
      out.put(COUNT, picture.arrows.size());
      for (Arrow arrow : picture.arrows) {
        out.put(NODE, arrow.from);
        out.put(NODE, arrow.to);
        out.put(LINK, arrow.link + 1);
      }
    }
    return out.seal(TOPIC, listed == null ? 1 : 2);
  }

  public static FlowPictures decode(byte[] bytes) {
    int version = Envelope.version(TOPIC, 1, 2, bytes);
    SymbolReader in = SymbolReader.open(TOPIC, version, bytes);
    Integer listed = version == 1 ? null : in.get(COUNT);
    List<Picture> pictures = new ArrayList<>();
    for (int left = in.get(COUNT), rank = 0; left > 0; left--) {
      rank += in.get(RANK);
      int nodes = in.getCount(COUNT);
      List<Integer> banks = Stream.generate(() -> in.get(BANK)).limit(nodes).toList();
      Supplier<Arrow> arrow =
          () -> new Arrow(in.getBelow(NODE, nodes), in.getBelow(NODE, nodes), in.get(LINK) - 1);
      pictures.add(
          new Picture(rank, banks, Stream.generate(arrow).limit(in.getCount(COUNT)).toList()));
    }
    in.expectEnd();
    return new FlowPictures(pictures, listed);
  }
}
