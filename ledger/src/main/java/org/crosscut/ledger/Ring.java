package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.LabelTable.Label;
import org.crosscut.ledger.store.Sums;
import org.jspecify.annotations.Nullable;

/**
 * One bank's members of a ring candidate, and what its own ledger says of them at the cut. Nothing
 * here depends on which accounts at other banks are members. It is one block of a {@link
 * LabelTable}:
 *
 * <pre>
 * Ring = count:varint (name:bytes Label){count} flows:varint Flow{flows} Pair*
 * Flow = member:varint bank:varint paid:Sum received:Sum
 * Pair = from:varint to:varint weight:f32 Sum
 * Sum  = amount:string transfers:zigzag
 * </pre>
 *
 * <p>Tables before version 4 have no flows, not even their count, and no sums.
 *
 * @param members in order of name; pairs and flows name them by their places here
 */
public record Ring(List<Label> members, List<Pair> pairs, List<Flow> flows) {
  static final Ring EMPTY = new Ring(List.of(), List.of(), List.of());

  /** An exact amount, and how many payments went into it. Reversals do not lower that. */
  public record Sum(BigDecimal amount, long transfers) {
    public static final Sum ZERO = new Sum(BigDecimal.ZERO, 0);

    /** Payments were made, but the ledger has no record of them. No known sum is like it. */
    public static final Sum UNKNOWN = new Sum(BigDecimal.ZERO, 1);

    /** Voters may hold one amount at different scales. */
    public Sum {
      amount = amount.stripTrailingZeros();
    }

    /** Of a pair with a positive amount, which has had a payment whatever its stored count says. */
    static Sum of(Sums pair) {
      return new Sum(pair.amount().toBigDecimal(), Math.max(1, pair.payments()));
    }

    public Sum plus(Sum other) {
      return new Sum(amount.add(other.amount), transfers + other.transfers);
    }

    private void write(ByteWriter out) {
      out.writeString(amount.toPlainString()).writeSignedVarLong(transfers);
    }

    private static Sum read(ByteReader in) {
      return new Sum(new BigDecimal(in.readString()), in.readSignedVarLong());
    }
  }

  /** What one member paid another. */
  public record Pair(int from, int to, float weight, @Nullable Sum sum) {
    public void write(ByteWriter out) {
      out.writeVarInt(from).writeVarInt(to).writeFloat(weight);
      if (sum != null) sum.write(out);
    }

    public static Pair read(ByteReader in, boolean hasSum) {
      return new Pair(
          in.readVarInt(), in.readVarInt(), in.readFloat(), hasSum ? Sum.read(in) : null);
    }
  }

  /** What a member paid to all accounts of another bank and, by the mirrors, received from them. */
  public record Flow(int member, int bank, Sum paid, Sum received) {
    public void write(ByteWriter out) {
      paid.write(out.writeVarInt(member).writeVarInt(bank));
      received.write(out);
    }

    public static Flow read(ByteReader in) {
      return new Flow(in.readVarInt(), in.readVarInt(), Sum.read(in), Sum.read(in));
    }
  }

  /** The bytes do not depend on the order of pairs and flows. */
  void write(ByteWriter out) {
    out.writeVarInt(members.size());
    members.forEach(
        m -> Bucket.writeLabel(m.cluster(), m.candidate(), out.writeString(m.account())));
    out.writeVarInt(flows.size());
    flows.stream()
        .sorted(Comparator.comparingInt(Flow::member).thenComparingInt(Flow::bank))
        .forEach(flow -> flow.write(out));
    pairs.stream()
        .sorted(Comparator.comparingInt(Pair::from).thenComparingInt(Pair::to))
        .forEach(pair -> pair.write(out));
  }

  static Ring read(ByteReader in, boolean hasSums) {
    Ring ring = new Ring(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int left = in.readVarInt(); left > 0; left--) {
      ring.members.add(new Label(in.readString(), in.readVarInt(), in.readVarInt() - 1));
    }
    for (int left = hasSums ? in.readVarInt() : 0; left > 0; left--) {
      ring.flows.add(Flow.read(in));
    }
    while (in.remaining() > 0) {
      ring.pairs.add(Pair.read(in, hasSums));
    }
    return ring;
  }
}
