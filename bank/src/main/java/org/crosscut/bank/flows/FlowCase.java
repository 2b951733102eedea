package org.crosscut.bank.flows;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/**
 * A flow as one bank sees it: the whole shape, its own accounts by name, and its own payments.
 *
 * <pre>
 * Case    = count:varint (bank:string account:string){count} count:varint Arrow{count}
 * Arrow   = from:varint to:varint count:varint (day:zigzag amount:Decimal transfers:zigzag){count}
 * </pre>
 */
public record FlowCase(List<Node> nodes, List<Arrow> arrows) {
  /** {@code account} is null at another bank. */
  public record Node(String bank, @Nullable String account) {}

  /** A pair, by its places among the nodes. It has no payments if neither is this bank's. */
  public record Arrow(int from, int to, List<Payment> payments) {}

  /** A pair's exact sum on one booking day, which reversals may make negative. */
  public record Payment(LocalDate date, BigDecimal amount, long transfers) {
    /** Voters may hold one amount at different scales. */
    public Payment {
      amount = new BigDecimal(amount.stripTrailingZeros().toPlainString());
    }
  }

  /** This bank's. */
  public List<String> accounts() {
    return nodes.stream().flatMap(node -> Stream.ofNullable(node.account)).toList();
  }

  /** What one of this bank's nodes has paid in the flow. */
  public BigDecimal paidBy(int node) {
    return sum(arrow -> arrow.from == node);
  }

  public BigDecimal receivedBy(int node) {
    return sum(arrow -> arrow.to == node);
  }

  private BigDecimal sum(Predicate<Arrow> counts) {
    return arrows.stream()
        .filter(counts)
        .flatMap(arrow -> arrow.payments.stream())
        .map(Payment::amount)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** The places of this bank's nodes. */
  public IntStream ownNodes() {
    return IntStream.range(0, nodes.size()).filter(node -> nodes.get(node).account != null);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(nodes.size());
    nodes.forEach(
        node -> out.writeString(node.bank).writeString(Objects.toString(node.account, "")));
    out.writeVarInt(arrows.size());
    for (Arrow arrow : arrows) {
      out.writeVarInt(arrow.from).writeVarInt(arrow.to).writeVarInt(arrow.payments.size());
      for (Payment payment : arrow.payments) {
        Decimal.writeValue(out.writeSignedVarLong(payment.date.toEpochDay()), payment.amount);
        out.writeSignedVarLong(payment.transfers);
      }
    }
    return out.toArray();
  }

  static FlowCase decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Supplier<Payment> payment =
        () ->
            new Payment(
                LocalDate.ofEpochDay(in.readSignedVarLong()),
                Decimal.readValue(in),
                in.readSignedVarLong());
    return new FlowCase(
        several(in, () -> node(in.readString(), in.readString())),
        several(in, () -> new Arrow(in.readVarInt(), in.readVarInt(), several(in, payment))));
  }

  private static Node node(String bank, String account) {
    return new Node(bank, account.isEmpty() ? null : account);
  }

  private static <T> List<T> several(ByteReader in, Supplier<T> next) {
    return Stream.generate(next).limit(in.readVarInt()).toList();
  }
}
