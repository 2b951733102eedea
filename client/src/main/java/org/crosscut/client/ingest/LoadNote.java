package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;

/**
 * What a bank remembers of a file, so that a later one may be known to begin or end with it. As
 * text it is {@code file/OWNED/DIGEST/NAMED/AGAIN/PATH}.
 *
 * @param owned how many owned rows it had there
 * @param digest of those rows, in any order
 * @param named whether it had a {@code --load-id}
 * @param again a digest of the banks and days whose rows its first run added beside equal ones
 * @param path escaped, for people
 */
record LoadNote(long owned, long digest, boolean named, long again, String path) {
  private static final Pattern FORM =
      Pattern.compile("file/(\\d{1,18})/(\\p{XDigit}{1,16})/(true|false)/(\\p{XDigit}{1,16})/(.*)");
  private static final int MAX_PATH_CHARS = 300;

  static LoadNote of(CheckedFile file, CheckedFile.Content content, boolean named) {
    String path = file.input.path().toAbsolutePath().normalize().toString();
    String end = path.substring(Math.max(0, path.length() - MAX_PATH_CHARS));
    return new LoadNote(
        content.rows(Spool.Kind.OWNED),
        content.ownedDigest(),
        named,
        0,
        URLEncoder.encode(end, UTF_8).replace("%2F", "/"));
  }

  /** Those of the bank's loads that were files. */
  static List<LoadNote> all(Holdings holdings) {
    return holdings.loads().stream().flatMap(load -> of(load).stream()).toList();
  }

  static Optional<LoadNote> of(Load load) {
    Matcher parts = FORM.matcher(load.note());
    return parts.matches()
        ? Optional.of(
            new LoadNote(
                Long.parseLong(parts.group(1)),
                Long.parseUnsignedLong(parts.group(2), 16),
                Boolean.parseBoolean(parts.group(3)),
                Long.parseUnsignedLong(parts.group(4), 16),
                parts.group(5)))
        : Optional.empty();
  }

  LoadNote withAgain(long choices) {
    return new LoadNote(owned, digest, named, choices, path);
  }

  String encode() {
    return "file/%d/%x/%b/%x/%s".formatted(owned, digest, named, again, path);
  }
}
