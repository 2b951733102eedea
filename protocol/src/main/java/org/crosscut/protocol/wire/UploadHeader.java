package org.crosscut.protocol.wire;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * What a bank says about its upload. It travels first without the errors, as an {@link
 * Announcement}, and then whole in the index.
 *
 * <pre>
 * Header = vertices:varint banks:varint Peer{banks}
 * Peer   = cut:varint ghosts:varint paid:varint
 * Errors = count:varint (name:string value:f64){count}      rounded up to hundredths
 * </pre>
 *
 * @param peers by bank, this one included
 * @param errors the sparsifier's errors by name; {@link #MEASURED} is the one that must be within ε
 */
public record UploadHeader(int vertices, List<Peer> peers, Map<String, Double> errors) {
  public static final String TOPIC = "upload-header";
  public static final String MEASURED = "measured";

  /**
   * One bank, as the sender knows it. The hub holds each against that bank's own account.
   *
   * @param cut the log position for which that bank answered the sender
   * @param ghosts how many of that bank's accounts the sender pays
   * @param paid how many of the sender's accounts that bank pays
   */
  public record Peer(long cut, int ghosts, int paid) {}

  /** The first target of each bank's list of ghosts, and then the number of targets. */
  public int[] ghostStarts() {
    int[] starts = new int[peers.size() + 1];
    Arrays.setAll(starts, i -> i == 0 ? vertices : peers.get(i - 1).ghosts);
    Arrays.parallelPrefix(starts, Math::addExact);
    return starts;
  }

  /** Reads a page of this bank's roster. */
  public RosterPage roster(byte[] body) {
    RosterPage page = RosterPage.decode(body, vertices);
    if (page.paidRows().length != peers.size()) {
      throw new FormatException(
          "expected a roster of %d banks, found %d"
              .formatted(peers.size(), page.paidRows().length));
    }
    return page;
  }

  /** The coder of one of this bank's pages of edges. */
  public EdgeLayers page(int index) {
    return new EdgeLayers(index, vertices, ghostStarts()[peers.size()]);
  }

  /** Reads a part of this bank's patch. */
  public Patch patch(byte[] body) {
    return Patch.decode(body, vertices, ghostStarts()[peers.size()]);
  }

  /** As it travels first. */
  public UploadHeader withoutErrors() {
    return new UploadHeader(vertices, peers, Map.of());
  }

  /** Leaves the errors out. */
  public byte[] encode() {
    return new Announcement(this, 0).encode();
  }

  public static UploadHeader decode(byte[] bytes) {
    return Announcement.decode(bytes).header();
  }

  void write(ByteWriter out) {
    out.writeVarInt(vertices).writeVarInt(peers.size());
    peers.forEach(
        peer -> out.writeVarLong(peer.cut).writeVarInt(peer.ghosts).writeVarInt(peer.paid));
  }

  static ByteWriter writeErrors(Map<String, Double> errors, ByteWriter out) {
    out.writeVarInt(errors.size());
    new TreeMap<>(errors)
        .forEach((name, value) -> out.writeString(name).writeDouble(roundedUp(value)));
    return out;
  }

  /** Upwards, so that an error is never understated. With all its digits it would give a weight. */
  private static double roundedUp(double value) {
    if (!Double.isFinite(value)) return value;
    return BigDecimal.valueOf(value).setScale(2, RoundingMode.CEILING).doubleValue();
  }

  static UploadHeader read(ByteReader in) {
    int vertices = in.readVarInt();
    List<Peer> peers =
        Stream.generate(() -> new Peer(in.readVarLong(), in.readVarInt(), in.readVarInt()))
            .limit(in.readVarInt())
            .toList();
    return new UploadHeader(vertices, peers, Map.of());
  }

  UploadHeader withErrorsFrom(ByteReader in) {
    Map<String, Double> found = new TreeMap<>();
    for (int count = in.readVarInt(); count > 0; count--) {
      found.put(in.readString(), in.readDouble());
    }
    return new UploadHeader(vertices, peers, found);
  }
}
