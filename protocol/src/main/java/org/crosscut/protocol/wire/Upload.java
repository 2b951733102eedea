package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Courier;

/**
 * The index of one bank's sparsifier, which vouches for its parts. The first parts are {@link
 * RosterPage}s, the next are the {@link EdgePage}s in order, and the last may be a {@link Patch}.
 *
 * <pre>
 * Index    = Envelope("upload", 4 or 5, Stamp contents:bytes {@link UploadHeader Errors}
 *                     {@link UploadTerms Terms})
 * contents = {@link UploadHeader Header} (length:varint sha256:bytes)*       one pair a part
 * Part     = Envelope("upload-part", 2, false:bool round:varint bank:varint cut:varint
 *                     number:varint body:bytes)
 * Stamp    = round:varint bank:varint cut:varint hash:bytes      hash = SHA-256 of contents
 * </pre>
 *
 * <p>A part from another round, bank or cut, or in another place, fails on read. The index has the
 * hash of every whole body, and so shows one from another sample. A part can thus leave as soon as
 * it is coded, and be worked on before the index has come.
 *
 * <p>A bank may send its pages before it has measured them. The terms say what became of those.
 *
 * <p>Only a stored audit can have several {@link EdgeLayers} in one part. The body of each page is
 * then {@code layer:bytes} for each. Audits may also hold earlier versions, whose pages have one
 * layer. A part of version 1 has a whole Stamp before its number. An index of version 3 ends with
 * the number of layers, and one of version 2 with a bool that no reader needs. In one of version 1
 * the errors follow the header, and nothing follows the contents.
 */
public final class Upload {
  /** The topic of the index. */
  public static final String TOPIC = "upload";

  /** That of the index which follows a {@linkplain UploadTerms#isProvisional provisional} one. */
  public static final String FINAL_TOPIC = "upload-final";

  private static final int MOST_LAYERS = 4;
  private static final int VERSION = 5;
  private static final int UNPATCHED_VERSION = 4;
  private static final int PART_VERSION = 2;

  private static final String PART = "upload-part";

  private final byte[] sealed;
  private final Stamp stamp;
  private final UploadHeader header;
  private final int layers;
  private final UploadTerms terms;
  private final IntArrayList lengths = new IntArrayList();
  private final List<byte[]> hashes = new ArrayList<>();

  /** Whose graph this is, and of which moment. */
  public record Stamp(long round, int bank, long cut, String hash) {
    private ByteWriter write() {
      ByteWriter out = new ByteWriter().writeVarLong(round).writeVarInt(bank).writeVarLong(cut);
      return out.writeBytes(HexFormat.of().parseHex(hash));
    }

    private static Stamp read(ByteReader in) {
      return new Stamp(in.readVarLong(), in.readVarInt(), in.readVarLong(), hex(in.readBytes()));
    }
  }

  /** The body of a part that must be of this round, bank, cut and number. */
  public static byte[] body(long round, int bank, long cut, int number, byte[] part) {
    return unseal(new Stamp(round, bank, cut, ""), number, part);
  }

  private Upload(byte[] sealed, int version, Stamp stamp, byte[] contents, ByteReader rest) {
    ByteReader in = new ByteReader(contents);
    this.sealed = sealed;
    this.stamp = stamp;
    this.header = UploadHeader.read(in).withErrorsFrom(version == 1 ? in : rest);
    if (version == 2) rest.readBoolean();
    this.layers = version == 3 ? rest.readVarInt() : 1;
    this.terms =
        version > 3
            ? UploadTerms.read(rest, header.vertices(), version > UNPATCHED_VERSION)
            : UploadTerms.PLAIN;
    if (layers < 1 || layers > MOST_LAYERS) {
      throw new FormatException("expected 1 to %d layers, found %d".formatted(MOST_LAYERS, layers));
    }
    rest.expectEnd();
    while (rosterPages() < 1 || in.remaining() > 0) {
      lengths.add(in.readVarInt());
      hashes.add(in.readBytes());
    }
  }

  /** What the index says of a part. */
  public static byte[] entry(byte[] body) {
    return entry(body.length, sha256(body));
  }

  private static byte[] entry(int length, byte[] hash) {
    return new ByteWriter().writeVarInt(length).writeBytes(hash).toArray();
  }

  /**
   * Seals an index.
   *
   * @param entries each part's {@link #entry}, end to end
   */
  public static byte[] index(long round, int bank, UploadHeader header, byte[] entries) {
    return index(round, bank, header, entries, UploadTerms.PLAIN);
  }

  /** The same, for pages that left before they were measured. */
  public static byte[] index(
      long round, int bank, UploadHeader header, byte[] entries, UploadTerms terms) {
    ByteWriter fields = new ByteWriter();
    header.write(fields);
    byte[] contents = fields.writeRaw(entries, 0, entries.length).toArray();
    Stamp stamp = new Stamp(round, bank, header.peers().get(bank).cut(), Sha256.hexOf(contents));
    ByteWriter out = UploadHeader.writeErrors(header.errors(), stamp.write().writeBytes(contents));
    int version = terms.patches() == 0 ? UNPATCHED_VERSION : VERSION;
    return Envelope.seal(TOPIC, version, terms.writeTo(out).toArray());
  }

  /** Seals a part. */
  public static byte[] part(long round, int bank, long cut, int number, byte[] body) {
    ByteWriter head = new ByteWriter().writeBoolean(false).writeVarLong(round).writeVarInt(bank);
    head.writeVarLong(cut).writeVarInt(number).writeVarInt(body.length);
    return Envelope.seal(PART, PART_VERSION, head.toArray(), body);
  }

  public static String partTopic(int number) {
    return Topics.piece(TOPIC, number);
  }

  /** That of a page of a second sample, in an upload of so many parts. */
  public static String resentTopic(int number, int parts) {
    return partTopic(2 * parts + number);
  }

  /** That of any part after the roster, in an upload of so many. */
  public static String pageTopic(UploadTerms.Pages pages, int number, int parts) {
    return switch (pages) {
      case RESENT -> resentTopic(number, parts);
      case RESENT_AFTER_EARLY -> resentTopic(parts + number, parts);
      default -> partTopic(number);
    };
  }

  /** Reads an index, which must be this bank's for this round. */
  public static Upload open(byte[] index, long round, int bank) {
    int version = Math.clamp(Envelope.version(index), 1, VERSION);
    ByteReader in = Envelope.read(TOPIC, version, index);
    Stamp stamp = Stamp.read(in);
    byte[] contents = in.readBytes();
    requireStamp(new Stamp(round, bank, stamp.cut, Sha256.hexOf(contents)), stamp);
    Upload upload = new Upload(index, version, stamp, contents, in);
    requireStamp(new Stamp(round, bank, upload.header.peers().get(bank).cut(), stamp.hash), stamp);
    return upload;
  }

  /** Waits for a part, and returns it sealed. */
  public byte[] receive(Courier courier, int number) {
    return courier.receive(stamp.bank, topic(number));
  }

  /** Where the part that this index names was sent. */
  public String topic(int number) {
    return number < rosterPages() ? partTopic(number) : pageTopic(terms.pages(), number, parts());
  }

  /** The bytes that it was read from. */
  public byte[] sealed() {
    return sealed;
  }

  public Stamp stamp() {
    return stamp;
  }

  public UploadHeader header() {
    return header;
  }

  public UploadTerms terms() {
    return terms;
  }

  public int parts() {
    return lengths.size();
  }

  /** The number of the first part that is an {@link EdgePage}. */
  public int rosterPages() {
    return firstPatch() - partsAPage() * EdgePage.count(header.vertices());
  }

  /** The number of the first part after the pages. */
  public int firstPatch() {
    return parts() - terms.patches();
  }

  public int partsAPage() {
    return terms.pages().parts();
  }

  public long bytes() {
    return lengths.intStream().asLongStream().sum();
  }

  /** How many layers a part has. */
  private int layers(int number) {
    return number < rosterPages() ? 1 : layers;
  }

  /** Whether a part with this {@link #entry} is the one that belongs in this place. */
  public boolean names(int number, byte[] entry) {
    return number < parts()
        && Arrays.equals(entry(lengths.getInt(number), hashes.get(number)), entry);
  }

  /** The layers of a whole part, which must be the one that belongs in this place. */
  public List<byte[]> layersOf(int number, byte[] part) {
    byte[] body = unseal(stamp, number, part);
    if (!names(number, entry(body))) {
      throw new FormatException(
          "expected part %d of %s, found one with another hash".formatted(number, stamp));
    }
    if (layers(number) == 1) {
      return List.of(body);
    }
    ByteReader in = new ByteReader(body);
    List<byte[]> bodies = IntStream.range(0, layers).mapToObj(_ -> in.readBytes()).toList();
    in.expectEnd();
    return bodies;
  }

  private static byte[] unseal(Stamp stamp, int number, byte[] part) {
    boolean first = Envelope.version(part) == 1;
    ByteReader in = Envelope.read(PART, first ? 1 : PART_VERSION, part);
    if (!first) in.readBoolean();
    requireStamp(
        stamp,
        first
            ? Stamp.read(in)
            : new Stamp(in.readVarLong(), in.readVarInt(), in.readVarLong(), stamp.hash));
    int found = in.readVarInt();
    if (found != number) {
      throw new FormatException(
          "expected part %d of %s, found part %d".formatted(number, stamp, found));
    }
    return in.readBytes();
  }

  private static void requireStamp(Stamp expected, Stamp found) {
    if (!found.equals(expected)) {
      throw new FormatException("expected an upload with " + expected + ", found " + found);
    }
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private static byte[] sha256(byte[] bytes) {
    return HexFormat.of().parseHex(Sha256.hexOf(bytes));
  }
}
