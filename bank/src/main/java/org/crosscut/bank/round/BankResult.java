package org.crosscut.bank.round;

import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a bank must store before the hub may publish the round.
 *
 * @param labelIndex the file that makes a {@code LabelTable} of the parts
 * @param labelParts the names of the parts' files, which the voters already have
 * @param rowMaps from level 4 on, likewise for each part its rows, in the table's order. Release
 *     0.6 had files of blocks here.
 * @param auditParts likewise those of the {@code AuditPseudonyms}, if the round is audited
 * @param flows likewise that of the {@code FlowFile}, if the bank has searched for flows
 */
public record BankResult(
    byte[] labelIndex,
    List<String> labelParts,
    List<String> rowMaps,
    List<String> auditParts,
    @Nullable String flows) {
  public BankResult(
      byte[] labelIndex, List<String> labelParts, List<String> rowMaps, List<String> auditParts) {
    this(labelIndex, labelParts, rowMaps, auditParts, null);
  }

  BankResult withFlows(@Nullable String file) {
    return new BankResult(labelIndex, labelParts, rowMaps, auditParts, file);
  }

  /** For the way from rank 0 to the leader. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeBytes(labelIndex);
    for (List<String> files : List.of(labelParts, rowMaps, auditParts)) {
      out.writeVarInt(files.size());
      files.forEach(out::writeString);
    }
    return (flows == null ? out : out.writeString(flows)).toArray();
  }

  public static BankResult decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new BankResult(
        in.readBytes(),
        names(in),
        names(in),
        names(in),
        in.remaining() > 0 ? in.readString() : null);
  }

  private static List<String> names(ByteReader in) {
    return Stream.generate(in::readString).limit(in.readVarInt()).toList();
  }
}
