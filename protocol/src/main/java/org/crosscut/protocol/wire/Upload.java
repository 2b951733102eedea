package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Depot;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * The index of one bank's sparsifier, and the only way to open its parts. The first parts are
 * {@link RosterPage}s, and the rest are the {@link EdgePage}s in order.
 *
 * <pre>
 * Index    = Envelope("upload", 2, Stamp contents:bytes {@link UploadHeader Errors} redrawn:bool)
 * contents = {@link UploadHeader Header} (length:varint sha256:bytes)*       one pair a part
 * Part     = Envelope("upload-part", 1, Stamp number:varint body:bytes)
 * Stamp    = round:varint bank:varint cut:varint hash:bytes      hash = SHA-256 of contents
 * </pre>
 *
 * <p>The hash covers every part's body, and every part repeats it. So a part from another round,
 * bank, cut or attempt, or in another place, fails on read. The hash leaves the errors out, so that
 * parts can {@linkplain Sealed#sendAhead leave} while they are being measured.
 *
 * <p>In version 1, which stored audits may hold, the errors follow the header and nothing follows
 * the contents.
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

  /** An upload as it crosses the link. */
  public record Sealed(byte[] index, List<byte[]> parts) {
    /**
     * Sends the first parts of a sample that has yet to be measured. The hub leaves them unread
     * until an index names them. Returns how many went, for {@link #send}.
     */
    public int sendAhead(Courier courier, RoundSpec spec, int bank) {
      return flow(courier, spec, bank).sendAhead(parts);
    }

    /** With these errors. {@code redrawn} says that another sample's parts may have gone ahead. */
    public Sealed measured(Map<String, Double> errors, boolean redrawn) {
      ByteReader in = Envelope.read(TOPIC, VERSION, index);
      return new Sealed(sealIndex(Stamp.read(in), in.readBytes(), errors, redrawn), parts);
    }

    /** Sends the index, and the parts from {@code firstPart} on once they may go. */
    public void send(Courier courier, RoundSpec spec, int bank, int firstPart) {
      courier.send(spec.hub(), TOPIC, index);
      flow(courier, spec, bank).send(parts, firstPart);
    }

    private UploadFlow flow(Courier courier, RoundSpec spec, int bank) {
      return new UploadFlow(spec, courier, open(index, spec.round(), bank));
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

  /** The lists are kept, and a part is read from them and stamped whenever it is asked for. */
  public static Sealed seal(
      long round, int bank, UploadHeader header, List<byte[]> roster, List<byte[]> pages) {
    IntFunction<byte[]> body =
        number -> number < roster.size() ? roster.get(number) : pages.get(number - roster.size());
    int parts = roster.size() + pages.size();
    ByteWriter out = new ByteWriter();
    header.write(out);
    for (byte[] entry : Parallel.map(parts, number -> entry(body.apply(number)))) {
      out.writeRaw(entry, 0, entry.length);
    }
    byte[] contents = out.toArray();
    Stamp stamp = new Stamp(round, bank, header.peers().get(bank).cut(), Sha256.hexOf(contents));
    return new Sealed(
        sealIndex(stamp, contents, header.errors(), false),
        Depot.view(
            IntStream.range(0, parts)
                .<Supplier<byte[]>>mapToObj(
                    number -> () -> sealPart(stamp, number, body.apply(number)))
                .toList()));
  }

  private static byte[] entry(byte[] body) {
    return new ByteWriter().writeVarInt(body.length).writeBytes(sha256(body)).toArray();
  }

  private static byte[] sealIndex(
      Stamp stamp, byte[] contents, Map<String, Double> errors, boolean redrawn) {
    ByteWriter out = UploadHeader.writeErrors(errors, stamp.write().writeBytes(contents));
    return Envelope.seal(TOPIC, VERSION, out.writeBoolean(redrawn).toArray());
  }

  private static byte[] sealPart(Stamp stamp, int number, byte[] body) {
    return Envelope.seal(PART, 1, stamp.write().writeVarInt(number).writeBytes(body).toArray());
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
    return TOPIC + (redrawn ? "/redrawn/" : "/") + number;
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

  int bytes(int number) {
    return lengths.getInt(number);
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
    ByteReader in = Envelope.read(PART, 1, part);
    requireStamp(stamp, Stamp.read(in));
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
