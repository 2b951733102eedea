package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What a sender says about a batch, beside its text: the headers of {@code POST /v1/transfers}.
 *
 * @param currency of its amounts, for rows that name none; or ""
 * @param source whose stored profile applies, unless it is part of a file
 * @param declared goes on top of that profile
 * @param part its place in a stream, if it has one
 * @param file the file that it is part of, if it is
 * @param correct whether a row takes the place of a saved one that has its name
 * @param banks how many the sender takes ever to have joined, or 0 if that does not matter
 * @param recovery what the bank itself adds to that
 */
public record Terms(
    String currency,
    String source,
    Profile declared,
    Load.@Nullable Part part,
    @Nullable FileLoad file,
    boolean correct,
    Unchecked unchecked,
    int banks,
    Recovery recovery) {

  /** The source of a batch that names none. */
  public static final String DEFAULT_SOURCE = "default";

  /** The source of all that was saved before rows had names. */
  public static final String EARLIER_RELEASE = "earlier-release";

  private static final Pattern SOURCE = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  static final Profile LITERAL_IDS = Profile.parse("{\"literal_ids\": true}");
  private static final Profile OUTSIDERS = Profile.parse("{\"outsiders\": true}");

  private static final Profile FLAGS = LITERAL_IDS.with(OUTSIDERS);

  public static final Terms NONE = of(Map.of());

  /** What becomes of rows that the bank cannot tell from saved ones. */
  public enum Unchecked {
    REFUSE,
    ADD,
    /** Only those from before the horizon are left out. Others are still refused. */
    SKIP
  }

  /** The same as {@link #read}. */
  public static Terms of(Map<String, String> headers) {
    return read(headers::get);
  }

  /**
   * @throws BadBatch if a header is wrong
   */
  public static Terms read(Function<String, @Nullable String> headers) {
    String part = headers.apply("Load");
    String file = headers.apply("File");
    if (part != null && file != null) {
      throw new BadBatch("a batch is part of a stream (Load) or of a File, and not of both");
    }
    if (flag(headers, "File-Updates")) {
      throw new BadBatch(
          "release 0.6 has guessed which rows this file's changes are of. Load it with this release's"
              + " ingest, and --row-key");
    }
    String json = decoded(headers, "Profile");
    Profile declared = json.isEmpty() ? Profile.NONE : profile(json);
    declared = flag(headers, "Literal-Ids") ? declared.with(LITERAL_IDS) : declared;
    return new Terms(
        decoded(headers, "Currency"),
        sourceName(Objects.requireNonNullElse(headers.apply("Source"), DEFAULT_SOURCE)),
        flag(headers, "Outsiders") ? declared.with(OUTSIDERS) : declared,
        part == null ? null : Load.Part.parse(part),
        file == null ? null : FileLoad.parse(file),
        flag(headers, "Correct"),
        unchecked(headers.apply("Unchecked")),
        banks(headers.apply("Banks")),
        Recovery.NONE);
  }

  /** The same terms after a loss. A batch that is applied again has no use for its offsets. */
  public Terms during(Recovery now) {
    Load.Part place = now.isSavedAlready() ? null : part;
    return new Terms(currency, source, declared, place, file, correct, unchecked, banks, now);
  }

  /**
   * A header that is true or false, and false if it is absent.
   *
   * @throws BadBatch if it is anything else
   */
  public static boolean flag(Function<String, @Nullable String> headers, String name) {
    String value = headers.apply(name);
    if (value != null && !value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new BadBatch("the header " + name + " is true or false");
    }
    return Boolean.parseBoolean(value);
  }

  /** Whether the batch is from a topic, whose offsets keep its batches in order. */
  public boolean isOfTopic() {
    return part != null && part.isOfTopic();
  }

  /** Whether it declares more than the headers that are true or false can. */
  boolean hasProfile() {
    return !declared.with(FLAGS).equals(FLAGS);
  }

  static String sourceName(String name) {
    if (!SOURCE.matcher(name).matches() || name.equals(EARLIER_RELEASE)) {
      throw new BadBatch(
          "a source's name is 1 to 64 letters, digits, dots, hyphens and underscores, and not "
              + EARLIER_RELEASE);
    }
    return name;
  }

  static Profile profile(String json) {
    try {
      return Profile.parse(json);
    } catch (IllegalArgumentException e) {
      throw new BadBatch(String.valueOf(e.getMessage()));
    }
  }

  private static String decoded(Function<String, @Nullable String> headers, String name) {
    try {
      return URLDecoder.decode(Objects.requireNonNullElse(headers.apply(name), ""), UTF_8);
    } catch (IllegalArgumentException _) {
      throw new BadBatch("the header " + name + " has a % that is no percent-encoding");
    }
  }

  private static int banks(@Nullable String value) {
    if (value == null) return 0;
    if (!value.matches("[1-9]\\d{0,8}")) throw new BadBatch("the header Banks is a number above 0");
    return Integer.parseInt(value);
  }

  private static Unchecked unchecked(@Nullable String value) {
    return switch (value) {
      case null -> Unchecked.REFUSE;
      case "add" -> Unchecked.ADD;
      case "skip" -> Unchecked.SKIP;
      default -> throw new BadBatch("the header Unchecked is add or skip");
    };
  }
}
