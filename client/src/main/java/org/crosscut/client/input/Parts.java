package org.crosscut.client.input;

import static org.crosscut.client.input.Surroundings.nameOf;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The files of one table: parts as Spark and Hive write them, or ISO 20022 messages. Each folder
 * {@code NAME=VALUE} gives a column to the parts below it. Lines are numbered through all.
 */
final class Parts {
  /** As Spark, Hadoop, DuckDB, Hive, Redshift and PyArrow name them. */
  private static final Predicate<String> PART =
      Pattern.compile(
              "(?i)^(part[-_.]([mr]-)?\\d|data_\\d|\\d{6}_\\d|\\d{4}_part_\\d|\\p{XDigit}{32}-\\d)")
          .asPredicate();

  private static final Predicate<String> DATA =
      Pattern.compile(
              "(?i)[^.]*|part\\.\\d+|.*\\.([cpt]sv|t(xt|ab)|dat|parq(uet)?|pq|xml|gz|c\\d{3})")
          .asMatchPredicate();

  /** What copying tools, browsers and editors leave behind. */
  private static final Predicate<String> LEFTOVER =
      Pattern.compile(
              "(?i)\\.(_COPYING_|(gs)?te?mp|(file)?part(ial)?|crdownload|inprogress|bak|old|orig)$"
                  + "|~$|(\\(\\d+\\)| copy( \\d+)?)(\\.|$)")
          .asPredicate();

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  record Part(Path file, SequencedMap<String, String> partition) {
    List<String> columns() {
      return List.copyOf(partition.keySet());
    }
  }

  final List<Part> all = new ArrayList<>();

  /** How many files are not read, by the reason. */
  final Map<String, Long> passedOver = new TreeMap<>();

  /** All columns that any part has, once a {@link PartsTable} has looked. */
  volatile @Nullable List<String> header;

  private final Path root;
  private final List<Path> empty = new ArrayList<>();
  private final Map<Path, Boolean> backslashed = new ConcurrentHashMap<>();
  private final NavigableMap<Long, Path> byLinesBefore = new ConcurrentSkipListMap<>();

  private Parts(Path root) {
    this.root = root;
  }

  /** Null for a file that is a table by itself. */
  static @Nullable Parts of(Path path) {
    Surroundings.requirePlain(path);
    SequencedMap<String, String> partition = Surroundings.partitionOf(path);
    partition.remove(Surroundings.BANK);
    Parts parts = new Parts(path);
    if (Files.isDirectory(path)) {
      parts.gather(path, partition);
    } else if (PART.test(nameOf(path)) && nameOf(path).contains("-tid-")) {
      parts.add(path, partition, new CommitMarkers(path.toAbsolutePath().resolveSibling("")));
    } else if (PART.test(nameOf(path)) || !partition.isEmpty()) {
      Checksums.check(path);
      parts.all.add(new Part(path, partition));
    } else {
      return null;
    }
    parts.requireNoneEmptied();
    if (parts.all.isEmpty()) throw new Failure(path + " holds only empty or uncommitted parts.");
    return parts;
  }

  /** Whether the path is a folder with a part or a partition, and no other table. */
  static boolean areIn(Path path) {
    List<Path> entries = Files.isDirectory(path) ? entries(path) : List.of();
    return entries.stream().anyMatch(Parts::isPart)
        && entries.stream()
            .allMatch(
                entry -> isPart(entry) || !Holders.BANK_FILE.matcher(entry.toString()).matches());
  }

  private static boolean isPart(Path entry) {
    return Files.isDirectory(entry) ? Surroundings.isPartition(entry) : PART.test(nameOf(entry));
  }

  /** Whether the path is a folder of ISO 20022 files, and nothing else. */
  static boolean messagesAreIn(Path path) {
    List<Path> entries = Files.isDirectory(path) ? entries(path) : List.of();
    return entries.stream().allMatch(file -> Format.of(file) == Format.XML)
        && entries.stream().anyMatch(MessageTable::isMessage);
  }

  /** Without markers such as {@code _SUCCESS}, and checksums. */
  static List<Path> entries(Path folder) {
    return list(folder).stream()
        .filter(entry ->
            Surroundings.isPartition(entry)
                || !(nameOf(entry).startsWith("_") || Holders.NO_DATA.test(nameOf(entry))))
        .toList();
  }

  /** With numbers in their order, so 9 before 10. */
  static List<Path> list(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .sorted()
          .map(entry ->
              Map.entry(
                  DIGITS
                      .matcher(nameOf(entry))
                      .replaceAll(run -> "0".repeat(Math.max(0, 20 - run.group().length())) + "$0"),
                  entry))
          .sorted(Map.Entry.comparingByKey())
          .map(Map.Entry::getValue)
          .toList();
    } catch (IOException failure) {
      throw new Failure("cannot list " + folder + ": " + failure);
    }
  }

  private void gather(Path place, SequencedMap<String, String> partition) {
    Surroundings.requirePlainBelow(place);
    CommitMarkers markers = new CommitMarkers(place);
    markers.requireAllParts();
    for (Path entry : entries(place)) {
      if (!Files.isDirectory(entry)) {
        add(entry, partition, markers);
      } else if (Surroundings.isPartition(entry)
          && !partition.containsKey(Surroundings.columnOf(entry))) {
        SequencedMap<String, String> inner = new LinkedHashMap<>(partition);
        inner.put(Surroundings.columnOf(entry), Surroundings.valueOf(entry));
        gather(entry, inner);
      } else {
        throw new Failure(entry + " is neither a part nor a partition, NAME=VALUE. Move it out.");
      }
    }
  }

  private void add(Path file, SequencedMap<String, String> partition, CommitMarkers markers) {
    String name = nameOf(file);
    if (markers.exclude(file)) {
      passedOver.merge("replaced, or never committed", 1L, Long::sum);
      return;
    }
    boolean isEmpty = isEmpty(file);
    if (isEmpty && !PART.test(name) && !(name.contains(".") && DATA.test(name))) return;
    // A message shows by itself whether it is whole, and its payments have ids.
    if ((LEFTOVER.test(name) || !DATA.test(name) || Files.exists(file.resolveSibling(name + ".gz")))
        && Format.of(file) != Format.XML) {
      throw new Failure(
          file
              + " may be an unfinished or a second copy of a part. Move it out, or if it is a part"
              + " of its own, give it a name like the others'.");
    }
    Checksums.check(file);
    if (isEmpty) {
      empty.add(file);
      passedOver.merge("empty", 1L, Long::sum);
    } else {
      all.add(new Part(file, partition));
    }
  }

  /** Whether it is whole, and holds no text. A gzip file with no bytes is not whole. */
  static boolean isEmpty(Path file) {
    try (InputStream in = TextTable.bytesOf(file)) {
      return in.read() < 0;
    } catch (IOException _) {
      // Reading it will say what is wrong.
      return false;
    }
  }

  /** Only a part of text may have no bytes at all. */
  private void requireNoneEmptied() {
    for (Path file : empty) {
      if (Format.of(file) != Format.TEXT
          || (!all.isEmpty() && Format.of(all.getFirst().file()) != Format.TEXT)) {
        throw new Failure(file + " is empty, so it was cut short. Copy or export it again.");
      }
    }
  }

  /** See {@link Backslashes}. */
  boolean hasBackslashes(Part part) {
    return backslashed.computeIfAbsent(part.file(), Backslashes::escapeQuotesIn);
  }

  void begins(Part part, long linesBefore) {
    byLinesBefore.put(linesBefore, part.file());
  }

  /** The part and the place in it, of a line that has been read. */
  String place(long line) {
    Map.Entry<Long, Path> part = byLinesBefore.lowerEntry(line);
    return part == null ? "its start" : place(part.getValue(), line - part.getKey());
  }

  String place(Path part, long line) {
    if (part.equals(root)) return Format.of(part).place(line);
    return root.relativize(part) + (line == 0 ? "" : ", " + Format.of(part).place(line));
  }
}
