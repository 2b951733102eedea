package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.ContentName;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.BlockFile;
import org.crosscut.ledger.store.ByteHash;
import org.jspecify.annotations.Nullable;

/**
 * One bank's part of a clustering, readable with nothing but its own files. Safe for any thread. It
 * is an index and two files for each {@link LabelPart}, all of them {@link BlockFile}s:
 *
 * <pre>
 * Index      = Checksums RingMemory {@link Ring}{candidates} Header   one block each
 * NamesFile  = Names{buckets / parts}
 * LabelsFile = Labels{buckets / parts}
 * Header     = round:varint size:varint buckets:varint candidates:ints Roundings ids:ints Part*
 * Roundings  = count:varint (cluster:varint volume:f64 cut:f64){count}
 * Part       = namesFile:string labelsFile:string       their SHA-256s
 * Names      = {@link NameBlock}                              the buckets are equal ranges of {@link #hash}
 * Labels     = {@link LabelBlock}                             one label for each of the bucket's names
 * </pre>
 *
 * <p>The index has version 6, the names 4 and the labels 5. An index of version 5 has no roundings
 * or ids, and labels of version 4, each {@code cluster:varint candidatePlusOne:varint}. An index of
 * version 4 has no ring memory and no packed names, and may have no checksums. Earlier versions are
 * one file, whose header has no parts. Version 3 is {@code Names{buckets} Labels{buckets}
 * Ring{candidates} Header}. Version 2 is {@code Header Bucket{buckets} Ring{candidates}}, where a
 * bucket has each name and then its label.
 *
 * <p>The order depends on the names alone, so a table gives away nothing about pseudonyms.
 */
public final class LabelTable {
  public static final int NO_CANDIDATE = -1;

  static final String FORMAT = "crosscut.labels";
  static final String NAMES_FORMAT = FORMAT + ".names";
  static final String LABELS_FORMAT = FORMAT + ".labels";
  static final int INDEX_VERSION = 6;
  static final int UNROUNDED_VERSION = 5;
  static final int VERSION = 4;
  static final int PACKED_LABELS_VERSION = 5;
  private static final int ONE_FILE_VERSION = 3;
  private static final int INTERLEAVED_VERSION = 2;

  /** An account's cluster, and its ring candidate or {@link #NO_CANDIDATE}. */
  public record Label(String account, int cluster, int candidate) {}

  /** What a cluster's published sums lack because this bank has rounded a lone pair coarsely. */
  public record Rounding(int cluster, double volume, double cut) {}

  private final List<Rounding> roundings = new ArrayList<>();
  private final BlockFile blocks;
  private final int version;
  private final long round;
  private final int size;
  private final int buckets;
  private final int[] candidates;

  /** By stored label, its cluster. */
  private final int[] ids;

  /** Each part's names and then its labels. */
  private final List<BlockFile> parts = new ArrayList<>();

  /** By bucket, under their canonical ids, the accounts that are here only under others. */
  private @Nullable Map<Integer, List<Label>> respelled;

  private LabelTable(MemorySegment index, Function<String, MemorySegment> files) {
    version = Math.clamp(BlockFile.version(FORMAT, index), INTERLEAVED_VERSION, INDEX_VERSION);
    blocks = new BlockFile(FORMAT, version, index);
    ByteReader header =
        new ByteReader(blocks.block(version == INTERLEAVED_VERSION ? 0 : blocks.count() - 1));
    round = header.readVarLong();
    size = header.readVarInt();
    buckets = header.readVarInt();
    candidates = header.readInts();
    for (int count = version > UNROUNDED_VERSION ? header.readVarInt() : 0; count > 0; count--) {
      roundings.add(new Rounding(header.readVarInt(), header.readDouble(), header.readDouble()));
    }
    ids = version == INDEX_VERSION ? header.readInts() : new int[0];
    int ofLabels = version == INDEX_VERSION ? PACKED_LABELS_VERSION : VERSION;
    while (header.remaining() > 0) {
      parts.add(new BlockFile(NAMES_FORMAT, VERSION, files.apply(header.readString())));
      parts.add(new BlockFile(LABELS_FORMAT, ofLabels, files.apply(header.readString())));
    }
  }

  /**
   * Maps the table's files. It can be read for as long as the arena lives.
   *
   * @param files finds a file by its content name
   */
  public static LabelTable open(String name, Function<String, Path> files, Arena arena) {
    Function<String, MemorySegment> mapped = files.andThen(file -> map(file, arena));
    Path index = files.apply(name);
    return UnsupportedFormat.at(index, () -> new LabelTable(map(index, arena), mapped));
  }

  private static MemorySegment map(Path file, Arena arena) {
    try {
      return BlockFile.map(file, arena);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the labels in " + file, e);
    }
  }

  /** A table in memory: its index, and then its other files in any order. */
  public static LabelTable of(List<byte[]> files) {
    Map<String, byte[]> byName = new HashMap<>();
    files.forEach(file -> byName.put(ContentName.of(file), file));
    return new LabelTable(
        MemorySegment.ofArray(files.getFirst()),
        name -> {
          byte[] file = byName.get(name);
          if (file == null) throw new FormatException("a label table lacks its file " + name);
          return MemorySegment.ofArray(file);
        });
  }

  /** Stored tables depend on this. */
  public static long hash(byte[] bytes, int from, int to) {
    return ByteHash.of(0, bytes, from, to);
  }

  /** Reads every label's block, so that damage shows early, and returns the size. */
  public int check() {
    for (int bucket = 0; bucket < buckets; bucket++) blocksOf(bucket);
    return size;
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

  /** The buckets that one of another table's parts needs, for {@link LabelPart#clustersIn}. */
  public byte[] excerpt(int part, int ofParts) {
    return excerpt(part, ofParts, respelled());
  }

  /** Finds an account by any spelling of its id. */
  public Optional<Label> findAsTyped(String account) {
    String id = Ids.canonical(account);
    return find(account)
        .or(() -> find(id))
        .or(() ->
            respelled().getOrDefault(bucketOf(id.getBytes(UTF_8)), List.of()).stream()
                .filter(label -> label.account().equals(id))
                .findAny());
  }

  /** Only a table from before 0.4, which has no checksums, has any. It is read whole, once. */
  private synchronized Map<Integer, List<Label>> respelled() {
    if (respelled == null && checksums().length > 0) respelled = Map.of();
    Map<Integer, List<Label>> known = respelled;
    if (known == null) {
      Map<String, Label> byId = new HashMap<>();
      forEach(label -> {
        String id = Ids.canonical(label.account());
        if (!id.equals(label.account()) && find(id).isEmpty()) {
          byId.putIfAbsent(id, new Label(id, label.cluster(), label.candidate()));
        }
      });
      known =
          byId.values().stream()
              .collect(groupingBy(label -> bucketOf(label.account().getBytes(UTF_8))));
      respelled = known;
    }
    return known;
  }

  private byte[] excerpt(int part, int ofParts, Map<Integer, List<Label>> added) {
    int first = (int) ((long) buckets * part / ofParts);
    int end = (int) Math.ceilDiv((long) buckets * (part + 1), ofParts);
    List<byte[]> some =
        IntStream.range(first, end)
            .mapToObj(
                bucket -> Bucket.with(blocksOf(bucket), added.getOrDefault(bucket, List.of())))
            .flatMap(List::stream)
            .toList();
    return new Excerpt(buckets, first, some.size() / (end - first), some).encode();
  }

  /** Whether its rings have amounts. Releases before 0.3 kept only weights. */
  public boolean hasAmounts() {
    return version >= VERSION;
  }

  /** What {@link LabelIndex#encode} was given; empty if the table has none. */
  public byte[] checksums() {
    return hasAmounts() && blocks.count() > candidates.length + 1 ? blocks.block(0) : new byte[0];
  }

  /** Likewise. */
  public byte[] ringMemory() {
    return version >= UNROUNDED_VERSION ? blocks.block(1) : new byte[0];
  }

  /** Ascending by cluster. They never leave the bank's own readers. */
  public List<Rounding> roundings() {
    return List.copyOf(roundings);
  }

  /** Empty if the candidate has no member at this bank. */
  public Ring ring(int candidate) {
    int place = Arrays.binarySearch(candidates, candidate);
    if (place < 0) {
      return Ring.EMPTY;
    }
    int end = blocks.count() - (version == INTERLEAVED_VERSION ? 0 : 1);
    return Ring.read(new ByteReader(blocks.block(end - candidates.length + place)), hasAmounts());
  }

  public void forEach(Consumer<Label> action) {
    forEachIn(_ -> true, action);
  }

  private void forEachIn(IntPredicate clusters, Consumer<Label> action) {
    for (int number = 0; number < buckets; number++) {
      for (Bucket bucket = bucket(number); bucket.next(); ) {
        if (clusters.test(bucket.cluster())) action.accept(bucket.label());
      }
    }
  }

  /**
   * Writes {@code bank,account,cluster} with a header, for some clusters. It flushes the stream and
   * leaves it open.
   */
  public void writeCsv(String bank, IntPredicate clusters, OutputStream out) throws IOException {
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    try {
      csv.writeRecord("bank", "account", "cluster");
      forEachIn(
          clusters,
          label ->
              csv.writeRecord(
                  bank, Cells.inert(label.account()), Integer.toString(label.cluster())));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }

  private Optional<Label> find(byte[] name) {
    Bucket bucket = bucket(bucketOf(name));
    while (bucket.next()) {
      if (bucket.isNamed(name)) {
        return Optional.of(bucket.label());
      }
    }
    return Optional.empty();
  }

  /** Each of the table's parts has the same number of them. */
  public int buckets() {
    return buckets;
  }

  /** The one that has the account, if any does. */
  public int bucketOf(String account) {
    return bucketOf(account.getBytes(UTF_8));
  }

  /** That of the name with this {@link #hash}. */
  public int bucketOfHash(long hash) {
    return Names.rangeOf(hash, buckets);
  }

  /** In the table's order. */
  public List<Label> labelsIn(int bucket) {
    List<Label> labels = new ArrayList<>();
    for (Bucket each = bucket(bucket); each.next(); ) labels.add(each.label());
    return labels;
  }

  /** Just their clusters, which is much quicker. From level 4 on. */
  public int[] clustersIn(int bucket) {
    int aPart = buckets / (parts.size() / 2);
    byte[] labels = parts.get(2 * (bucket / aPart) + 1).block(bucket % aPart);
    return LabelBlock.clusters(new ByteReader(labels), ids);
  }

  private int bucketOf(byte[] name) {
    return bucketOfHash(hash(name, 0, name.length));
  }

  private Bucket bucket(int number) {
    return new Bucket(blocksOf(number));
  }

  private List<byte[]> blocksOf(int bucket) {
    return switch (version) {
      case INTERLEAVED_VERSION -> List.of(blocks.block(1 + bucket));
      case ONE_FILE_VERSION -> List.of(blocks.block(bucket), blocks.block(buckets + bucket));
      default -> {
        int aPart = buckets / (parts.size() / 2);
        int names = 2 * (bucket / aPart);
        byte[] labels = parts.get(names + 1).block(bucket % aPart);
        yield List.of(
            parts.get(names).block(bucket % aPart),
            version == INDEX_VERSION ? LabelBlock.plain(labels, ids) : labels);
      }
    };
  }
}
