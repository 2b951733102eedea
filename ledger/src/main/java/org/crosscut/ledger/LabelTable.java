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
import org.crosscut.base.Depot;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.ledger.store.BlockFile;

/**
 * One bank's part of a clustering, readable with nothing but its own bytes. Safe for any thread.
 * Version 3 is a {@link BlockFile}:
 *
 * <pre>
 * LabelTable = Names{buckets} Labels{buckets} Ring{candidates} Header        one block each
 * Names      = name:bytes*                           the bucket is {@link Buckets#bucketOf}
 * Labels     = Label*                                one for each of the bucket's names
 * Ring       = count:varint (name:bytes Label){count} (from:varint to:varint weight:f32)*
 * Header     = round:varint size:varint buckets:varint candidates:ints    ascending
 * Label      = cluster:varint candidatePlusOne:varint
 * </pre>
 *
 * <p>The names come first, as they are most of the file and are known long before the labels.
 * Version 2 is {@code Header Bucket{buckets} Ring{candidates}}, where a bucket has each name and
 * then its label.
 *
 * <p>The order depends on the names alone, so a table gives away nothing about pseudonyms.
 */
public final class LabelTable {
  public static final int NO_CANDIDATE = -1;

  static final String FORMAT = "crosscut.labels";
  static final int VERSION = 3;
  private static final int INTERLEAVED_VERSION = 2;

  /** An account's cluster, and its ring candidate or {@link #NO_CANDIDATE}. */
  public record Label(String account, int cluster, int candidate) {}

  /** A weighted pair between two of a ring's members, by their places in its list. */
  public record Pair(int from, int to, float weight) {}

  /** This bank's members of a ring candidate, in order of name, and the pairs among them. */
  public record Ring(List<Label> members, List<Pair> pairs) {}

  private final BlockFile blocks;
  private final boolean interleaved;
  private final long round;
  private final int size;
  private final int buckets;
  private final int[] candidates;

  private LabelTable(MemorySegment bytes) {
    interleaved = BlockFile.version(FORMAT, bytes) == INTERLEAVED_VERSION;
    blocks = new BlockFile(FORMAT, interleaved ? INTERLEAVED_VERSION : VERSION, bytes);
    ByteReader header = new ByteReader(blocks.block(interleaved ? 0 : blocks.count() - 1));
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
    return draft.buckets().clustersIn(buckets, this::bucket);
  }

  /** Empty if the candidate has no member at this bank. */
  public Ring ring(int candidate) {
    List<Label> members = new ArrayList<>();
    List<Pair> pairs = new ArrayList<>();
    int place = Arrays.binarySearch(candidates, candidate);
    if (place >= 0) {
      ByteReader in =
          new ByteReader(blocks.block((interleaved ? 1 + buckets : 2 * buckets) + place));
      for (int left = in.readVarInt(); left > 0; left--) {
        members.add(new Label(in.readString(), in.readVarInt(), in.readVarInt() - 1));
      }
      while (in.remaining() > 0) {
        pairs.add(new Pair(in.readVarInt(), in.readVarInt(), in.readFloat()));
      }
    }
    return new Ring(members, pairs);
  }

  public void forEach(Consumer<Label> action) {
    for (int number = 0; number < buckets; number++) {
      for (Bucket bucket = bucket(number); bucket.next(); ) {
        action.accept(bucket.label());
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
      forEach(label ->
          csv.writeRecord(bank, Cells.inert(label.account()), Integer.toString(label.cluster())));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }

  private Optional<Label> find(byte[] name) {
    Bucket bucket = bucket(Buckets.bucketOf(Buckets.hash(name, 0, name.length), buckets));
    while (bucket.next()) {
      if (bucket.isNamed(name)) {
        return Optional.of(bucket.label());
      }
    }
    return Optional.empty();
  }

  private Bucket bucket(int number) {
    return interleaved
        ? new Bucket(blocks.block(1 + number))
        : new Bucket(blocks.block(number), blocks.block(buckets + number));
  }
}
