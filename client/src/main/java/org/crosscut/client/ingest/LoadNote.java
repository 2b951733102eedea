package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;

/**
 * What a bank remembers of a file's first run, so that a later run knows the file and chooses as
 * that one did. As text it is {@code load/WHOLE/PART/MEMBERS/SOURCE/NAME/EXTENT/WORD/AGAIN/PATH}.
 * {@code EXTENT} is three fields. {@code AGAIN} is {@code *} for all the file's days, or runs of
 * days as {@code GAP+LENGTH}. The path is for people. It is followed by {@code ?WITHOUT_BANKS},
 * after which release 0.6 may have written {@code ?op}.
 *
 * @param whole a digest of the file's rows for all banks, in any order
 * @param part and of those for this bank, whichever other banks are members
 * @param withoutBanks the same for rows with ids, whatever their banks are called; or 0
 * @param members a digest of their names
 * @param source a digest of its name
 * @param name a digest of its {@code --load-id}, or 0
 * @param again the days whose rows are added beside any equal ones
 */
record LoadNote(
    long whole,
    long part,
    long withoutBanks,
    long members,
    long source,
    long name,
    Extent extent,
    Word word,
    Set<Integer> again) {
  private static final Pattern FORM =
      Pattern.compile(
          "load/"
              + "(\\p{XDigit}{1,16})/".repeat(8)
              + "(NONE|SAME|FURTHER)/([-+*,0-9]*)/"
              + "[^?]*(?:\\?(\\p{XDigit}{1,16}))?.*");
  private static final Pattern RUN = Pattern.compile("(-?\\d{1,10})\\+(\\d{1,10})");
  private static final int MAX_PATH_CHARS = 200;
  private static final int MAX_AGAIN_CHARS = 2000;

  /** What the first run took the rows for that equalled saved ones. */
  enum Word {
    NONE,
    SAME,
    FURTHER
  }

  /**
   * What can be compared of a whole file once banks have joined or left.
   *
   * @param rows all that it has
   * @param unsent those with no member at either end
   * @param digest of the rows that are sent, each once, as if every bank were a member
   */
  record Extent(long rows, long unsent, long digest) {
    static final Extent UNKNOWN = new Extent(0, 0, 0);

    boolean mayBe(Extent other) {
      return rows == other.rows && (unsent != other.unsent || digest == other.digest);
    }
  }

  /**
   * Empty for another sender's note.
   *
   * @param days those of the file at hand, of which {@link #again} is a part
   */
  static Optional<LoadNote> of(String text, Set<Integer> days) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long[] digests = new long[8];
    for (int at = 0; at < digests.length; at++) {
      digests[at] = Long.parseUnsignedLong(parts.group(at + 1), 16);
    }
    Set<Integer> again = parts.group(10).equals("*") ? days : within(parts.group(10), days);
    return Optional.of(
        new LoadNote(
            digests[0],
            digests[1],
            parts.group(11) == null ? 0 : Long.parseUnsignedLong(parts.group(11), 16),
            digests[2],
            digests[3],
            digests[4],
            new Extent(digests[5], digests[6], digests[7]),
            Word.valueOf(parts.group(9)),
            again));
  }

  private static Set<Integer> within(String runs, Set<Integer> days) {
    Set<Integer> found = new TreeSet<>();
    long end = 0;
    for (Matcher run = RUN.matcher(runs); run.find(); ) {
      long first = end + Long.parseLong(run.group(1));
      long length = Long.parseLong(run.group(2));
      days.stream().filter(day -> day >= first && day < first + length).forEach(found::add);
      end = first + length;
    }
    return found;
  }

  /** {@code days} are all that the file has. */
  String encode(Path file, Set<Integer> days) {
    String runs = again.equals(days) ? "*" : runs();
    if (runs.length() > MAX_AGAIN_CHARS) {
      throw new Failure(
          "%s has too many scattered days to add beside equal rows. Load it a year at a time."
              .formatted(file));
    }
    String path = file.toAbsolutePath().normalize().toString();
    String end = path.substring(Math.max(0, path.length() - MAX_PATH_CHARS));
    return "load/%x/%x/%x/%x/%x/%x/%x/%x/%s/%s/%s"
        .formatted(
            whole,
            part,
            members,
            source,
            name,
            extent.rows,
            extent.unsent,
            extent.digest,
            word,
            runs,
            URLEncoder.encode(end, UTF_8).replace("%2F", "/") + "?%x".formatted(withoutBanks));
  }

  private String runs() {
    StringJoiner runs = new StringJoiner(",");
    long end = 0;
    for (int first : new TreeSet<>(again)) {
      if (!again.contains(first - 1)) {
        int length = 1;
        while (again.contains(first + length)) {
          length++;
        }
        runs.add((first - end) + "+" + length);
        end = (long) first + length;
      }
    }
    return runs.toString();
  }
}
