package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** What kind of container a file is. */
enum Format {
  TEXT("line"),
  PARQUET("row"),
  XML("transaction");

  private static final int HEAD_BYTES = 64;
  private static final Pattern MARKUP = Pattern.compile("(\u00EF\u00BB\u00BF)?\\s*<");

  private final String unit;

  Format(String unit) {
    this.unit = unit;
  }

  /** By its extension. Hive's parts and standard input have none, and go by their first bytes. */
  static Format of(Path file) {
    String name =
        String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    if (name.endsWith(".parquet")) return PARQUET;
    if (name.endsWith(".xml")) return XML;
    if (name.endsWith(".csv") || name.endsWith(".tsv")) return TEXT;
    String head = head(file, HEAD_BYTES);
    return head.startsWith("PAR1") ? PARQUET : MARKUP.matcher(head).lookingAt() ? XML : TEXT;
  }

  /** A file's first bytes, uncompressed. If there are none to be had, reading it will say why. */
  static String head(Path file, int bytes) {
    try (InputStream in = TextTable.bytesOf(file)) {
      return new String(in.readNBytes(bytes), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  /** Where a row is, for messages: "line 7". */
  String place(long line) {
    return unit + " " + line;
  }
}
