package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What a bank says about its upload.
 *
 * <pre>
 * Header = vertices:varint banks:varint Peer{banks}
 * Peer   = cut:varint ghosts:varint paid:varint
 * Errors = count:varint (name:string value:f64){count}
 * </pre>
 *
 * @param peers by bank, this one included
 * @param errors the sparsifier's errors by name; {@link #MEASURED} is the one that must be within ε
 */
public record UploadHeader(int vertices, List<Peer> peers, Map<String, Double> errors) {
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

  void write(ByteWriter out) {
    out.writeVarInt(vertices).writeVarInt(peers.size());
    peers.forEach(
        peer -> out.writeVarLong(peer.cut).writeVarInt(peer.ghosts).writeVarInt(peer.paid));
  }

  static ByteWriter writeErrors(Map<String, Double> errors, ByteWriter out) {
    out.writeVarInt(errors.size());
    new TreeMap<>(errors).forEach((name, value) -> out.writeString(name).writeDouble(value));
    return out;
  }

  static UploadHeader read(ByteReader in, ByteReader errorsIn) {
    int vertices = in.readVarInt();
    List<Peer> peers =
        Stream.generate(() -> new Peer(in.readVarLong(), in.readVarInt(), in.readVarInt()))
            .limit(in.readVarInt())
            .toList();
    Map<String, Double> errors = new TreeMap<>();
    for (int count = errorsIn.readVarInt(); count > 0; count--) {
      errors.put(errorsIn.readString(), errorsIn.readDouble());
    }
    return new UploadHeader(vertices, peers, errors);
  }
}
