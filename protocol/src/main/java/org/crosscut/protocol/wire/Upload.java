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
 * RosterPage}s, and the rest are the {@link EdgePage}s in order. Those may each travel in several
 * {@link EdgeLayers}.
 *
 * <pre>
 * Index    = Envelope("upload", 3, Stamp contents:bytes {@link UploadHeader Errors} layers:varint)
 * contents = {@link UploadHeader Header} (length:varint sha256:bytes)*       one pair a part
 * Part     = Envelope("upload-part", 2, early:bool round:varint bank:varint cut:varint
 *                     number:varint body:bytes)
 * Stamp    = round:varint bank:varint cut:varint hash:bytes      hash = SHA-256 of contents
 * </pre>
 *
 * <p>Each layer travels as a Part. The body of a whole page is its only layer, or else {@code
 * layer:bytes} for each.
 *
 * <p>A part from another round, bank or cut, or in another place, fails on read. The index has the
 * hash of every whole body, and so shows one from another sample. A part can thus leave as soon as
 * it is coded, and be worked on before the index has come.
 *
 * <p>Stored audits may hold earlier versions, whose pages have one layer. A part of version 1 has a
 * whole Stamp before its number. An index of version 2 ends with a bool that no reader needs. In
 * one of version 1 the errors follow the header, and nothing follows the contents.
 */
public final class Upload {
  /** The topic of the index. */
  public static final String TOPIC = "upload";

  /** If a page has this many layers of early pairs, its weights mostly add no pair. */
  public static final int MOST_EARLY_LAYERS = 2;

  /** One more has the weights, and one is for repairs. */
  private static final int MOST_LAYERS = MOST_EARLY_LAYERS + 2;

  private static final int VERSION = 3;
  private static final int PART_VERSION = 2;

  private static final String PART = "upload-part";

  private final Stamp stamp;
  private final UploadHeader header;
  private final int layers;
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

  /** One layer of a part. An {@code early} one has no weights, and another must follow it. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Layer(byte[] body, boolean early) {
    /** Opens a layer that must be of this round, bank, cut and part. */
    public static Layer open(long round, int bank, long cut, int number, byte[] part) {
      return unseal(new Stamp(round, bank, cut, ""), number, part);
    }
  }

  private Upload(int version, Stamp stamp, byte[] contents, ByteReader rest) {
    ByteReader in = new ByteReader(contents);
    this.stamp = stamp;
    this.header = UploadHeader.read(in).withErrorsFrom(version == 1 ? in : rest);
    if (version == 2) rest.readBoolean();
    this.layers = version < VERSION ? 1 : rest.readVarInt();
    if (layers < 1 || layers > MOST_LAYERS) {
      throw new FormatException("expected 1 to %d layers, found %d".formatted(MOST_LAYERS, layers));
    }
    rest.expectEnd();
    while (rosterPages() < 1 || in.remaining() > 0) {
      lengths.add(in.readVarInt());
      hashes.add(in.readBytes());
    }
  }

  /** What the index says of a part that has these layers. */
  public static byte[] entry(List<byte[]> layers) {
    byte[] body = wholeBody(layers);
    return entry(body.length, sha256(body));
  }

  private static byte[] entry(int length, byte[] hash) {
    return new ByteWriter().writeVarInt(length).writeBytes(hash).toArray();
  }

  /** What the index says of a part that has one layer. */
  public static byte[] entry(byte[] body) {
    return entry(List.of(body));
  }

  private static byte[] wholeBody(List<byte[]> layers) {
    if (layers.size() == 1) {
      return layers.getFirst();
    }
    ByteWriter body = new ByteWriter();
    layers.forEach(body::writeBytes);
    return body.toArray();
  }

  /**
   * Seals an index.
   *
   * @param entries each part's {@link #entry}, end to end
   * @param layers how many each page of edges has
   */
  public static byte[] index(
      long round, int bank, UploadHeader header, byte[] entries, int layers) {
    ByteWriter fields = new ByteWriter();
    header.write(fields);
    byte[] contents = fields.writeRaw(entries, 0, entries.length).toArray();
    Stamp stamp = new Stamp(round, bank, header.peers().get(bank).cut(), Sha256.hexOf(contents));
    ByteWriter out = UploadHeader.writeErrors(header.errors(), stamp.write().writeBytes(contents));
    return Envelope.seal(TOPIC, VERSION, out.writeVarInt(layers).toArray());
  }

  /** Seals a part, or a layer of it that may be the last. */
  public static byte[] part(long round, int bank, long cut, int number, byte[] body) {
    return part(round, bank, cut, number, body, false);
  }

  /** {@code early} says that it is a layer with no weights, which another must follow. */
  public static byte[] part(
      long round, int bank, long cut, int number, byte[] body, boolean early) {
    ByteWriter head = new ByteWriter().writeBoolean(early).writeVarLong(round).writeVarInt(bank);
    head.writeVarLong(cut).writeVarInt(number).writeVarInt(body.length);
    return Envelope.seal(PART, PART_VERSION, head.toArray(), body);
  }

  public static String partTopic(int number, int layer) {
    String first = Topics.piece(TOPIC, number);
    return layer == 0 ? first : Topics.piece(first, layer);
  }

  /** Reads an index, which must be this bank's for this round. */
  public static Upload open(byte[] index, long round, int bank) {
    int version = Math.clamp(Envelope.version(index), 1, VERSION);
    ByteReader in = Envelope.read(TOPIC, version, index);
    Stamp stamp = Stamp.read(in);
    byte[] contents = in.readBytes();
    requireStamp(new Stamp(round, bank, stamp.cut, Sha256.hexOf(contents)), stamp);
    Upload upload = new Upload(version, stamp, contents, in);
    requireStamp(new Stamp(round, bank, upload.header.peers().get(bank).cut(), stamp.hash), stamp);
    return upload;
  }

  /** Waits for all layers of a part, and returns it whole. */
  public byte[] receive(Courier courier, int number) {
    List<byte[]> bodies =
        IntStream.range(0, layers(number))
            .mapToObj(layer -> courier.receive(stamp.bank, partTopic(number, layer)))
            .map(layer -> unseal(stamp, number, layer).body)
            .toList();
    return part(stamp.round, stamp.bank, stamp.cut, number, wholeBody(bodies));
  }

  public Stamp stamp() {
    return stamp;
  }

  public UploadHeader header() {
    return header;
  }

  public int parts() {
    return lengths.size();
  }

  /** The number of the first part that is an {@link EdgePage}. */
  public int rosterPages() {
    return parts() - EdgePage.count(header.vertices());
  }

  public long bytes() {
    return lengths.intStream().asLongStream().sum();
  }

  /** How many layers a part has. */
  public int layers(int number) {
    return number < rosterPages() ? 1 : layers;
  }

  /** Whether a part with this {@link #entry} is the one that belongs in this place. */
  public boolean names(int number, byte[] entry) {
    return Arrays.equals(entry(lengths.getInt(number), hashes.get(number)), entry);
  }

  /** The layers of a whole part, which must be the one that belongs in this place. */
  public List<byte[]> layersOf(int number, byte[] part) {
    byte[] body = unseal(stamp, number, part).body;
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

  private static Layer unseal(Stamp stamp, int number, byte[] part) {
    boolean first = Envelope.version(part) == 1;
    ByteReader in = Envelope.read(PART, first ? 1 : PART_VERSION, part);
    boolean early = !first && in.readBoolean();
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
    return new Layer(in.readBytes(), early);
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
