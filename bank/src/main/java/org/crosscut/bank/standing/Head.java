package org.crosscut.bank.standing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.base.Parallel;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Team;

/**
 * What a half's folder holds, and for which cuts.
 *
 * <pre>
 * Head  = Envelope("crosscut.standing", 1, stamp:u64 half:varint layout:u64 numbering:u64
 *                  members:ints mark:bytes isWorn:u8 looseFiles:varint tileBytes:longs)
 * Other = Envelope("crosscut.standing-part", 1, stamp:u64 name:string byte*)
 * </pre>
 *
 * <p>The other files are a copy of the layout's, the {@link LooseSums}, the {@link Unplaced}, and
 * for each weighting the {@link Residue} of the tiles' sums whose payers are in this half. The host
 * of its first district counts that.
 *
 * @param stamp random, and in every file of the folder
 * @param mark the pin's
 * @param tileBytes by tile of the layout; empty if too many sums were wide
 */
@SuppressWarnings("ArrayRecordComponent")
record Head(
    long stamp,
    int half,
    long layout,
    long numbering,
    List<Integer> members,
    byte[] mark,
    boolean isWorn,
    int looseFiles,
    long[] tileBytes) {
  private static final String FORMAT = "crosscut.standing";
  private static final String PART = "crosscut.standing-part";
  static final String FILE = "head";

  static Path folderOf(Path standing, int half) {
    return standing.resolve("half-" + half);
  }

  /** Whether a half has a district. */
  static boolean has(int half, int district) {
    return district % Standing.HALVES == half;
  }

  static Path asideOf(Path folder) {
    return folder.resolve("aside");
  }

  static String layoutFile(int number) {
    return "layout-" + number;
  }

  static String residueFile(Weighting weights) {
    return "residue-" + weights;
  }

  boolean serves(int itsHalf, Layout itsLayout, ShareSource cut) {
    return half == itsHalf
        && layout == itsLayout.name()
        && tileBytes.length == itsLayout.tiles(Team.SOLO).count()
        && numbering == cut.numbering()
        && members.equals(cut.members());
  }

  void write(Path folder) {
    ByteWriter out = new ByteWriter().writeLong(stamp).writeVarInt(half);
    out.writeLong(layout).writeLong(numbering);
    out.writeInts(members.stream().mapToInt(number -> number).toArray()).writeBytes(mark);
    out.writeBoolean(isWorn).writeVarInt(looseFiles).writeLongs(tileBytes);
    write(folder.resolve(FILE), Envelope.seal(FORMAT, 1, out.toArray()));
  }

  static Head read(Path folder) {
    return decode(bytesOf(folder.resolve(FILE)));
  }

  static Head decode(byte[] file) {
    ByteReader in = Envelope.read(FORMAT, 1, file);
    return new Head(
        in.readLong(),
        in.readVarInt(),
        in.readLong(),
        in.readLong(),
        Arrays.stream(in.readInts()).boxed().toList(),
        in.readBytes(),
        in.readBoolean(),
        in.readVarInt(),
        in.readLongs());
  }

  static void writePart(Path folder, long stamp, String name, byte[] content) {
    byte[] label = new ByteWriter().writeLong(stamp).writeString(name).toArray();
    write(folder.resolve(name), Envelope.seal(PART, 1, label, content));
  }

  /** A round then needs none of its half a gigabyte from the voters. */
  static Layout copyLayout(Layout layout, Path folder, long stamp) {
    Parallel.forEach(layout.files(), i -> writePart(folder, stamp, layoutFile(i), layout.file(i)));
    return layoutIn(folder, stamp);
  }

  static Layout layoutIn(Path folder, long stamp) {
    return new Layout(file -> {
      ByteReader in = readPart(folder, stamp, layoutFile(file));
      return in.readRaw(in.remaining());
    });
  }

  static ByteReader readPart(Path folder, long stamp, String name) {
    ByteReader in = Envelope.read(PART, 1, bytesOf(folder.resolve(name)));
    if (in.readLong() != stamp || !in.readString().equals(name)) {
      throw new FormatException(folder.resolve(name) + " is of another preparation");
    }
    return in;
  }

  private static void write(Path file, byte[] bytes) {
    try {
      Files.write(file, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] bytesOf(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
