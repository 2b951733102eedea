package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;

/**
 * What the folders around a file or folder say of it, since INPUT may point anywhere in a table.
 */
final class Surroundings {
  static final Pattern PARTITION = Pattern.compile("([^=]+)=(.*)");

  /** The partition that says whose own the rows are, and so is no column. */
  static final String BANK = "bank";

  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Such a table keeps files that are no longer, or not yet, part of it. */
  private static final List<String> LOGS = List.of("_delta_log", "_spark_metadata", ".hoodie");

  private static final Predicate<String> ICEBERG =
      Pattern.compile("^v?\\d.*metadata\\.json").asPredicate();
  private static final Predicate<String> STAGING =
      Pattern.compile("_temporary|\\.(spark|hive)-staging.*").asMatchPredicate();
  private static final Predicate<String> HIVE_TRANSACTION =
      Pattern.compile("((delete_)?delta_\\d{7}_|base_)0\\d{6}(_\\w+)?").asMatchPredicate();

  private Surroundings() {}

  /** Refuses a path in a table whose files may not all count. */
  static void requirePlain(Path path) {
    for (Path start : spellings(path)) {
      for (Path place = start; place != null; place = place.getParent()) {
        refuseLog(place, start);
        if (STAGING.test(nameOf(place))) {
          throw new Failure(path + " is in " + place + ", so its job has not finished.");
        }
        if (HIVE_TRANSACTION.test(nameOf(place))) throw logged(place, "a transaction's name");
      }
    }
    for (Path partition : partitionsAround(path)) {
      refuseUnfinished(Objects.requireNonNull(partition.getParent()));
    }
    refuseUnfinished(path);
  }

  /** The same for one folder, below one that is plain. */
  static void requirePlainBelow(Path folder) {
    refuseLog(folder, folder);
    refuseUnfinished(folder);
  }

  private static void refuseUnfinished(Path folder) {
    if (Files.exists(folder.resolve("_temporary"))) {
      throw new Failure(folder + " has _temporary, so the job that writes it has not finished.");
    }
  }

  private static void refuseLog(Path folder, Path input) {
    for (String log : LOGS) {
      if (Files.isDirectory(folder.resolve(log))) throw logged(folder, log);
    }
    Path metadata = folder.resolve("metadata");
    String below = folder.relativize(input).getName(0).toString();
    if ((below.isEmpty() || below.equals("data") || PARTITION.matcher(below).matches())
        && Files.isDirectory(metadata)
        && Files.isReadable(metadata)
        && Parts.list(metadata).stream().anyMatch(file -> ICEBERG.test(nameOf(file)))) {
      throw logged(folder, "Iceberg's metadata");
    }
  }

  private static Failure logged(Path table, String sign) {
    return new Failure(
        ("%s has %s, so only the table's log says which of its files count. Export the table to"
                + " another folder, as plain Parquet.")
            .formatted(table, sign));
  }

  /** As it was given, and through any links. */
  private static List<Path> spellings(Path path) {
    try {
      return List.of(path.toAbsolutePath().normalize(), path.toRealPath());
    } catch (IOException unreadable) {
      throw InputFile.failure(path, _ -> "", unreadable);
    }
  }

  /** The folders NAME=VALUE that end at the path or just above it, outermost first. */
  private static List<Path> partitionsAround(Path path) {
    List<Path> found = new ArrayList<>();
    for (Path start : spellings(path)) {
      Path place = isPartition(start) ? start : start.getParent();
      for (; place != null && isPartition(place); place = place.getParent()) {
        found.addFirst(place);
      }
      if (!found.isEmpty()) break;
    }
    return found;
  }

  /** Their values, by name. */
  static SequencedMap<String, String> partitionOf(Path path) {
    SequencedMap<String, String> values = new LinkedHashMap<>();
    for (Path folder : partitionsAround(path)) {
      values.put(columnOf(folder), valueOf(folder));
    }
    return values;
  }

  static boolean isPartition(Path path) {
    return PARTITION.matcher(nameOf(path)).matches() && Files.isDirectory(path);
  }

  static String columnOf(Path partition) {
    return unescaped(nameOf(partition).split("=", 2)[0]);
  }

  static String valueOf(Path partition) {
    return unescaped(nameOf(partition).split("=", 2)[1]);
  }

  private static String unescaped(String name) {
    String escaped = name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    return name.equals(NULL) ? "" : URLDecoder.decode(escaped, UTF_8);
  }

  static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }
}
