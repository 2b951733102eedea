package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;

/**
 * A folder that holds one table: parts as Spark and Hive write them, or ISO 20022 messages. Each
 * folder {@code NAME=VALUE} gives a column to the parts below it. Lines are numbered through all.
 */
final class Parts {
  private static final Predicate<String> PART =
      Pattern.compile("(?i)^(part[-_.]([mr]-)?\\d|data_\\d|\\d{6}_\\d)").asPredicate();
  private static final Pattern PARTITION = Pattern.compile("([^=]+)=(.*)");
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Such a table keeps files that are no longer, or not yet, part of it. */
  private static final List<String> LOGS =
      List.of("_delta_log", "_spark_metadata", ".hoodie", "metadata");

  record Part(Path file, SequencedMap<String, String> partition) {}

  final List<Part> all = new ArrayList<>();
  private final Path folder;
  private final NavigableMap<Long, Path> byLinesBefore = new ConcurrentSkipListMap<>();

  Parts(Path folder) {
    this.folder = folder;
    gather(folder, new LinkedHashMap<>());
    if (all.isEmpty()) throw new Failure(folder + " holds only empty parts.");
  }

  /** Whether the path is a folder with a part or a partition, and no other table. */
  static boolean areIn(Path path) {
    List<Path> entries = Files.isDirectory(path) ? entries(path) : List.of();
    return entries.stream().anyMatch(Parts::isPart)
        && entries.stream()
            .allMatch(entry ->
                isPart(entry) || !TransferInput.BANK_FILE.matcher(entry.toString()).matches());
  }

  private static boolean isPart(Path entry) {
    String name = String.valueOf(entry.getFileName());
    return Files.isDirectory(entry) ? PARTITION.matcher(name).matches() : PART.test(name);
  }

  /** Whether the path is a folder of ISO 20022 files, and nothing else. */
  static boolean messagesAreIn(Path path) {
    List<Path> entries = Files.isDirectory(path) ? entries(path) : List.of();
    return entries.stream().allMatch(file -> Format.of(file) == Format.XML)
        && entries.stream().anyMatch(MessageTable::isMessage);
  }

  /** Without markers such as {@code _SUCCESS}, and checksums. */
  static List<Path> entries(Path folder) {
    return TransferInput.list(folder).stream()
        .filter(entry -> {
          String name = String.valueOf(entry.getFileName());
          return (Files.isDirectory(entry) && isPart(entry))
              || !(name.startsWith("_") || TransferInput.NO_DATA.matcher(name).find());
        })
        .toList();
  }

  private void gather(Path place, SequencedMap<String, String> partition) {
    if (Files.exists(place.resolve("_temporary"))) {
      throw new Failure(place + " has _temporary, so the job that writes it has not finished.");
    }
    for (String log : LOGS) {
      if (Files.isDirectory(place.resolve(log))) {
        throw new Failure(
            "%s has %s, which alone says which of its files count. Export the table as plain Parquet."
                .formatted(place, log));
      }
    }
    for (Path entry : entries(place)) {
      Matcher column = PARTITION.matcher(String.valueOf(entry.getFileName()));
      if (!Files.isDirectory(entry)) {
        boolean empty = Files.isRegularFile(entry) && entry.toFile().length() == 0;
        if (!empty) all.add(new Part(entry, partition));
      } else if (column.matches() && !partition.containsKey(unescaped(column.group(1)))) {
        SequencedMap<String, String> inner = new LinkedHashMap<>(partition);
        inner.put(unescaped(column.group(1)), unescaped(column.group(2)));
        gather(entry, inner);
      } else {
        throw new Failure(entry + " is neither a part nor a partition, NAME=VALUE. Move it out.");
      }
    }
  }

  private static String unescaped(String name) {
    return name.equals(NULL) ? "" : URLDecoder.decode(name.replace("+", "%2B"), UTF_8);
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
    return folder.relativize(part) + (line == 0 ? "" : ", " + Format.of(part).place(line));
  }
}
