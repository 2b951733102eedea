package org.crosscut.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;

/**
 * How the sample that an {@link Upload} stands for follows from its parts.
 *
 * <pre>
 * Terms = pages:u8 isProvisional:bool count:varint Mend{count}
 * Mend  = row:varint target:varint step:varint        the step counts from the lowest
 * </pre>
 *
 * @param mends the weights that a repair has changed since the pages left
 * @param isProvisional whether the sample is still being measured. Another index then follows on
 *     {@link Upload#FINAL_TOPIC}, and may name another sample.
 */
public record UploadTerms(Pages pages, List<Mend> mends, boolean isProvisional) {
  /** For a sample that was sent once, whole, and has passed. */
  public static final UploadTerms PLAIN = new UploadTerms(Pages.WHOLE, List.of(), false);

  /** How the pages were sent. */
  public enum Pages {
    WHOLE,
    /** Each in two {@link EdgeLayers}. The parts are all first ones, and then all second ones. */
    LAYERED,
    /** Whole, on {@linkplain Upload#resentTopic other topics}, after those of a rejected sample. */
    RESENT
  }

  /** The new weight of an edge between a row and a later one, as a step of {@link WeightCode}. */
  public record Mend(int row, int target, int step) {}

  ByteWriter writeTo(ByteWriter out) {
    out.writeByte(List.of(Pages.values()).indexOf(pages))
        .writeBoolean(isProvisional)
        .writeVarInt(mends.size());
    for (Mend mend : mends) {
      out.writeVarInt(mend.row)
          .writeVarInt(mend.target)
          .writeVarInt(mend.step - WeightCode.MIN_STEP);
    }
    return out;
  }

  /** Of a bank with so many rows. */
  static UploadTerms read(ByteReader in, int rows) {
    int pages = in.readByte();
    if (pages >= Pages.values().length) {
      throw new FormatException("no way of sending pages has the number " + pages);
    }
    boolean isProvisional = in.readBoolean();
    List<Mend> mends = new ArrayList<>();
    for (int count = in.readVarInt(); count > 0; count--) {
      Mend mend =
          new Mend(
              in.readVarInt(),
              in.readVarInt(),
              StepCoder.checked(WeightCode.MIN_STEP + in.readVarInt()));
      if (mend.row >= mend.target || mend.target >= rows) {
        throw new FormatException("expected a pair of %d rows, found %s".formatted(rows, mend));
      }
      mends.add(mend);
    }
    return new UploadTerms(Pages.values()[pages], mends, isProvisional);
  }
}
