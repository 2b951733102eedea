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
 * Terms = pages:u8 isProvisional:bool count:varint Mend{count} patches:varint?
 * Mend  = row:varint target:varint step:varint        the step counts from the lowest
 * </pre>
 *
 * <p>Only banks of release 0.6 send layers, mends or provisional indexes. An index has {@code
 * patches} from version 5, which is written only if there are any.
 *
 * @param mends the weights that a repair has changed since the pages left, in the order of a patch
 * @param isProvisional whether the sample is still being measured. Another index then follows on
 *     {@link Upload#FINAL_TOPIC}, and may name another sample.
 * @param patches how many of the last parts are a {@link Patch}
 */
public record UploadTerms(Pages pages, List<Mend> mends, boolean isProvisional, int patches) {
  /** For a sample that was sent once, whole, and has passed. */
  public static final UploadTerms PLAIN = new UploadTerms(Pages.WHOLE, 0);

  /** How the pages were sent. */
  public enum Pages {
    WHOLE(1),
    /** Each in two {@link EdgeLayers}. The parts are all first ones, and then all second ones. */
    LAYERED(2),
    /** Whole, on {@linkplain Upload#resentTopic other topics}, after those of a rejected sample. */
    RESENT(1),
    /** Each as a {@link SplitPage}. The parts are all far ones, and then all near ones. */
    SPLIT(2),
    /** The same, after an early part for each. */
    SPLIT_EARLY(3),
    /** As {@link #RESENT}, where the rejected sample had three parts a page. */
    RESENT_AFTER_EARLY(1);

    private final int parts;

    Pages(int parts) {
      this.parts = parts;
    }

    /** Of each page. */
    public int parts() {
      return parts;
    }
  }

  /** The new weight of an edge between a row and a later one, as a step of {@link WeightCode}. */
  public record Mend(int row, int target, int step) {}

  /** For a sample that has passed. */
  public UploadTerms(Pages pages, int patches) {
    this(pages, List.of(), false, patches);
  }

  /** Whether the sample is not just that of the pages. */
  public boolean isPatched() {
    return patches > 0 || !mends.isEmpty();
  }

  /** The mends. */
  public Patch mended() {
    return new Patch(
        mends.stream().mapToInt(Mend::row).toArray(),
        mends.stream().mapToInt(Mend::target).toArray(),
        mends.stream().mapToInt(Mend::step).toArray());
  }

  ByteWriter writeTo(ByteWriter out) {
    out.writeByte(List.of(Pages.values()).indexOf(pages))
        .writeBoolean(isProvisional)
        .writeVarInt(mends.size());
    for (Mend mend : mends) {
      out.writeVarInt(mend.row)
          .writeVarInt(mend.target)
          .writeVarInt(mend.step - WeightCode.MIN_STEP);
    }
    return patches == 0 ? out : out.writeVarInt(patches);
  }

  /** Of a bank with so many rows. */
  static UploadTerms read(ByteReader in, int rows, boolean hasPatches) {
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
    return new UploadTerms(
        Pages.values()[pages], mends, isProvisional, hasPatches ? in.readVarInt() : 0);
  }
}
