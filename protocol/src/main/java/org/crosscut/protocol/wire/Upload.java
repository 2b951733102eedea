package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Courier;

/**
 * The index of one bank's sparsifier, and the only way to open its parts. The first parts are
 * {@link RosterPage}s, and the rest are the {@link EdgePage}s in order. Those may each travel in
 * several {@link EdgeLayers}.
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
 * <p>The index has the hash of every whole body. So a part from another round, bank, cut or sample,
 * or in another place, fails on read; and yet a part can leave as soon as it is coded.
 *
 * <p>Stored audits may hold earlier versions, whose pages have one layer. A part of version 1 has a
 * whole Stamp before its number. An index of version 2 ends with a bool that no reader needs. In
 * one of version 1 the errors follow the header, and nothing follows the contents.
 */
public final class Upload {
  /** The topic of the index. */
  public static final String TOPIC = "upload";

  private static final int VERSION = 3;
  private static final int PART_VERSION = 2;
  private static final int MOST_LAYERS = 3;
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

  private Upload(int version, Stamp stamp, byte[] contents, ByteReader rest) {
    ByteReader in = new ByteReader(contents);
    this.stamp = stamp;
    this.header = UploadHeader.read(in, version == 1 ? in : rest);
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
    return new ByteWriter().writeVarInt(body.length).writeBytes(sha256(body)).toArray();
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

  /** {@code early} says that it is a first layer with no weights, which another must follow. */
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

  /**
   * Waits for those layers of some parts that must come, which needs no index. Returns them by
   * topic.
   */
  public static Map<String, byte[]> receiveAhead(Courier courier, int bank, int[] numbers) {
    Map<String, byte[]> ahead = new HashMap<>();
    List<String> following = new ArrayList<>();
    for (int number : numbers) {
      byte[] part = courier.receive(bank, partTopic(number, 0));
      ahead.put(partTopic(number, 0), part);
      if (Envelope.read(PART, PART_VERSION, part).readBoolean()) {
        following.add(partTopic(number, 1));
      }
    }
    following.forEach(topic -> ahead.put(topic, courier.receive(bank, topic)));
    return ahead;
  }

  /** Waits for all layers of a part, and returns it whole. */
  public byte[] receive(Courier courier, int number) {
    return receive(courier, number, new HashMap<>());
  }

  /** The same, but takes what it can out of the result of {@link #receiveAhead}. */
  public byte[] receive(Courier courier, int number, Map<String, byte[]> ahead) {
    List<byte[]> sealed =
        IntStream.range(0, number < rosterPages() ? 1 : layers)
            .mapToObj(layer -> partTopic(number, layer))
            .map(t -> ahead.containsKey(t) ? ahead.remove(t) : courier.receive(stamp.bank, t))
            .toList();
    if (sealed.size() == 1) {
      return sealed.getFirst();
    }
    byte[] body = wholeBody(sealed.stream().map(layer -> unseal(number, layer)).toList());
    return part(stamp.round, stamp.bank, stamp.cut, number, body);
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

  /** Reads one of the first {@link #rosterPages} parts. */
  public RosterPage roster(int number, byte[] part) {
    RosterPage page = RosterPage.decode(body(number, part), header.vertices());
    if (page.paidRows().length != header.peers().size()) {
      throw new FormatException("the roster of " + stamp + " disagrees with its header");
    }
    return page;
  }

  /** Reads a later part, as {@link EdgePage#decode} does. */
  public EdgePage page(int number, byte[] part, IntConsumer blockStarts) {
    int targets = header.ghostStarts()[header.peers().size()];
    byte[] body = body(number, part);
    List<byte[]> bodies = List.of(body);
    if (layers > 1) {
      ByteReader in = new ByteReader(body);
      bodies = IntStream.range(0, layers).mapToObj(_ -> in.readBytes()).toList();
      in.expectEnd();
    }
    return new EdgeLayers(number - rosterPages(), header.vertices(), targets)
        .decode(bodies, blockStarts);
  }

  private byte[] body(int number, byte[] part) {
    byte[] body = unseal(number, part);
    if (!Arrays.equals(sha256(body), hashes.get(number))) {
      throw new FormatException(
          "expected part %d of %s, found one with another hash".formatted(number, stamp));
    }
    return body;
  }

  private byte[] unseal(int number, byte[] part) {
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
