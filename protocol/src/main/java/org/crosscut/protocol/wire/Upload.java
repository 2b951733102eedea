package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Courier;

/**
 * The index of one bank's sparsifier, and the only way to open its parts. The first parts are
 * {@link RosterPage}s, and the rest are the {@link EdgePage}s in order.
 *
 * <pre>
 * Index    = Envelope("upload", 2, Stamp contents:bytes {@link UploadHeader Errors} redrawn:bool)
 * contents = {@link UploadHeader Header} (length:varint sha256:bytes)*       one pair a part
 * Part     = Envelope("upload-part", 2, round:varint bank:varint cut:varint number:varint body:bytes)
 * Stamp    = round:varint bank:varint cut:varint hash:bytes      hash = SHA-256 of contents
 * </pre>
 *
 * <p>The index has the hash of every part's body. So a part from another round, bank, cut or
 * sample, or in another place, fails on read; and yet a part can leave as soon as it is coded.
 *
 * <p>Stored audits may hold earlier versions. A part of version 1 has a whole Stamp before its
 * number. In an index of version 1 the errors follow the header, and nothing follows the contents.
 */
public final class Upload {
  /** The topic of the index. */
  public static final String TOPIC = "upload";

  private static final int VERSION = 2;
  private static final String PART = "upload-part";

  private final Stamp stamp;
  private final UploadHeader header;
  private final boolean redrawn;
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
    this.redrawn = version > 1 && rest.readBoolean();
    rest.expectEnd();
    while (rosterPages() < 1 || in.remaining() > 0) {
      lengths.add(in.readVarInt());
      hashes.add(in.readBytes());
    }
  }

  /** What the index says of one part. */
  public static byte[] entry(byte[] body) {
    return new ByteWriter().writeVarInt(body.length).writeBytes(sha256(body)).toArray();
  }

  /**
   * Seals an index.
   *
   * @param entries each part's {@link #entry}, end to end
   * @param redrawn whether another sample's pages may have gone ahead
   */
  public static byte[] index(
      long round, int bank, UploadHeader header, byte[] entries, boolean redrawn) {
    ByteWriter fields = new ByteWriter();
    header.write(fields);
    byte[] contents = fields.writeRaw(entries, 0, entries.length).toArray();
    Stamp stamp = new Stamp(round, bank, header.peers().get(bank).cut(), Sha256.hexOf(contents));
    ByteWriter out = UploadHeader.writeErrors(header.errors(), stamp.write().writeBytes(contents));
    return Envelope.seal(TOPIC, VERSION, out.writeBoolean(redrawn).toArray());
  }

  /** Seals a part. */
  public static byte[] part(long round, int bank, long cut, int number, byte[] body) {
    ByteWriter head = new ByteWriter().writeVarLong(round).writeVarInt(bank).writeVarLong(cut);
    return Envelope.seal(
        PART, VERSION, head.writeVarInt(number).writeVarInt(body.length).toArray(), body);
  }

  /** {@code redrawn} says that it is a page of a sample that replaces another. */
  public static String partTopic(int number, boolean redrawn) {
    return Topics.piece(redrawn ? TOPIC + "/redrawn" : TOPIC, number);
  }

  /** Reads an index, which must be this bank's for this round. */
  public static Upload open(byte[] index, long round, int bank) {
    int version = Envelope.version(index) == 1 ? 1 : VERSION;
    ByteReader in = Envelope.read(TOPIC, version, index);
    Stamp stamp = Stamp.read(in);
    byte[] contents = in.readBytes();
    requireStamp(new Stamp(round, bank, stamp.cut, Sha256.hexOf(contents)), stamp);
    Upload upload = new Upload(version, stamp, contents, in);
    requireStamp(new Stamp(round, bank, upload.header.peers().get(bank).cut(), stamp.hash), stamp);
    return upload;
  }

  public String partTopic(int number) {
    return partTopic(number, redrawn && number >= rosterPages());
  }

  /** Waits for a part. */
  public byte[] receive(Courier courier, int number) {
    return courier.receive(stamp.bank, partTopic(number));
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
    return EdgePage.decode(
        body(number, part), number - rosterPages(), header.vertices(), targets, blockStarts);
  }

  private byte[] body(int number, byte[] part) {
    boolean first = Envelope.version(part) == 1;
    ByteReader in = Envelope.read(PART, first ? 1 : VERSION, part);
    requireStamp(
        stamp,
        first
            ? Stamp.read(in)
            : new Stamp(in.readVarLong(), in.readVarInt(), in.readVarLong(), stamp.hash));
    int found = in.readVarInt();
    byte[] body = in.readBytes();
    if (found != number || !Arrays.equals(sha256(body), hashes.get(number))) {
      throw new FormatException(
          "expected part %d of %s, found part %d with another hash"
              .formatted(number, stamp, found));
    }
    return body;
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
