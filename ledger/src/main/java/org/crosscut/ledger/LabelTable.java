package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.crosscut.graph.Depot;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.Packed;
import org.crosscut.ledger.store.BlockFile;

/**
 * One bank's part of a clustering, readable with nothing but its own bytes. Safe for any thread.
 * Version 2 is a {@link BlockFile}:
 *
 * <pre>
 * LabelTable = Header Bucket{buckets} Ring{candidates}        one block each
 * Header     = round:varint size:varint buckets:varint candidates:ints    ascending
 * Bucket     = Label*                                         chosen by {@link Buckets#bucketOf}
 * Ring       = count:varint Label{count} (from:varint to:varint weight:f32)*
 * Label      = name:bytes cluster:varint candidatePlusOne:varint
 * </pre>
 *
 * <p>The order depends on the names alone, so a table gives away nothing about pseudonyms.
 */
public final class LabelTable {
  public static final int NO_CANDIDATE = -1;

  static final String FORMAT = "crosscut.labels";
  static final int VERSION = 2;

  /** An account's cluster, and its ring candidate or {@link #NO_CANDIDATE}. */
  public record Label(String account, int cluster, int candidate) {}

  /** A weighted pair between two of a ring's members, by their places in its list. */
  public record Pair(int from, int to, float weight) {}

  /** This bank's members of a ring candidate, in order of name, and the pairs among them. */
  public record Ring(List<Label> members, List<Pair> pairs) {}

  private final BlockFile blocks;
  private final long round;
  private final int size;
  private final int buckets;
  private final int[] candidates;

  private LabelTable(MemorySegment bytes) {
    blocks = new BlockFile(FORMAT, VERSION, bytes);
    ByteReader header = new ByteReader(blocks.block(0));
    round = header.readVarLong();
    size = header.readVarInt();
    buckets = header.readVarInt();
    candidates = header.readInts();
  }

  /**
   * Begins the table of accounts 0 to {@code count - 1}. Ordering the names is most of the work,
   * and can be done before the labels are known.
   */
  public static LabelTableWriter draft(int count, NameSource names, Depot depot) {
    return new LabelTableWriter(count, names, depot);
  }

  /** Maps the file. The mapping ends when the table is collected, so readers need no lock. */
  public static LabelTable open(Path file) {
    try {
      return new LabelTable(BlockFile.map(file, Arena.ofAuto()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the labels in " + file, e);
    }
  }

  public static LabelTable of(byte[] encoded) {
    return new LabelTable(MemorySegment.ofArray(encoded));
  }

  public static LabelTable of(List<byte[]> pieces) {
    return of(Packed.join(pieces.toArray(byte[][]::new)));
  }

  /** The round that made these labels. */
  public long round() {
    return round;
  }

  public int size() {
    return size;
  }

  public Optional<Label> find(String account) {
    return find(account.getBytes(UTF_8));
  }

  /** The account's cluster, or -1 if it is not a vertex. */
  public int clusterOf(byte[] name) {
    return find(name).map(Label::cluster).orElse(-1);
  }

  /** {@link #clusterOf} for each of the draft's accounts. */
  public int[] clustersOf(LabelTableWriter draft) {
    return draft.buckets().clustersIn(buckets, bucket -> blocks.block(1 + bucket));
  }

  /** Empty if the candidate has no member at this bank. */
  public Ring ring(int candidate) {
    List<Label> members = new ArrayList<>();
    List<Pair> pairs = new ArrayList<>();
    int place = Arrays.binarySearch(candidates, candidate);
    if (place >= 0) {
      ByteReader in = new ByteReader(blocks.block(1 + buckets + place));
      for (int left = in.readVarInt(); left > 0; left--) {
        members.add(readLabel(in, in.readString()));
      }
      while (in.remaining() > 0) {
        pairs.add(new Pair(in.readVarInt(), in.readVarInt(), in.readFloat()));
      }
    }
    return new Ring(members, pairs);
  }

  public void forEach(Consumer<Label> action) {
    for (int bucket = 0; bucket < buckets; bucket++) {
      ByteReader in = new ByteReader(blocks.block(1 + bucket));
      while (in.remaining() > 0) {
        action.accept(readLabel(in, in.readString()));
      }
    }
  }

  /**
   * Writes {@code bank,account,cluster} with a header. It flushes the stream and leaves it open.
   */
  public void writeCsv(String bank, OutputStream out) throws IOException {
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    try {
      csv.writeRecord("bank", "account", "cluster");
      forEach(label -> csv.writeRecord(bank, label.account(), Integer.toString(label.cluster())));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }

  private Optional<Label> find(byte[] name) {
    byte[] bucket = blocks.block(1 + Buckets.bucketOf(Buckets.hash(name, 0, name.length), buckets));
    ByteReader in = new ByteReader(bucket);
    return seek(bucket, in, name)
        ? Optional.of(readLabel(in, new String(name, UTF_8)))
        : Optional.empty();
  }

  /** Whether the bucket has the name. If so, its reader is left just after that name. */
  private static boolean seek(byte[] bucket, ByteReader in, byte[] name) {
    while (in.remaining() > 0) {
      int length = in.readVarInt();
      in.skip(length);
      if (Arrays.equals(bucket, in.position() - length, in.position(), name, 0, name.length)) {
        return true;
      }
      in.readVarInt();
      in.readVarInt();
    }
    return false;
  }

  private static Label readLabel(ByteReader in, String account) {
    return new Label(account, in.readVarInt(), in.readVarInt() - 1);
  }
}
