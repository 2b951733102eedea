package org.crosscut.net.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.Release;
import org.crosscut.base.codec.Sha256;

/**
 * What one end of a connection says of itself in the handshake, as the name of its protocol.
 *
 * <pre>
 * Greeting = protocol ["#" terms] "@" oldest "-" newest ":" level " " release
 * </pre>
 *
 * <p>Releases before 0.5 named no levels, and the first ones no release.
 *
 * @param terms within a site, a digest of how it numbers the banks; empty on a link
 * @param level the one that its site has logged, or 0 if it does not know
 */
public record Greeting(String protocol, String terms, Levels offered, int level, String release) {
  private static final int TERMS_DIGITS = 12;
  private static final Pattern FORM =
      Pattern.compile("([^#@ ]+)#?(\\w*)@([1-9]\\d{0,5})-([1-9]\\d{0,5}):(\\d{1,6}) ([\\w.+-]+)");

  /** This build's, to nodes of its site that have the same terms. */
  public static Greeting inSite(String protocol, List<String> terms, int level) {
    String digest =
        Sha256.hexOf(String.join("\n", terms).getBytes(UTF_8)).substring(0, TERMS_DIGITS);
    return new Greeting(protocol, digest, Levels.OFFERED, level, Release.VERSION);
  }

  /** This build's, to another site. */
  public static Greeting onLink(String protocol, int level) {
    return new Greeting(protocol, "", Levels.OFFERED, level, Release.VERSION);
  }

  static Optional<Greeting> parse(String name) {
    Matcher part = FORM.matcher(name);
    if (!part.matches()) return Optional.empty();
    int oldest = Integer.parseInt(part.group(3));
    Levels offered = new Levels(oldest, Math.max(oldest, Integer.parseInt(part.group(4))));
    return Optional.of(
        new Greeting(
            part.group(1), part.group(2), offered, Integer.parseInt(part.group(5)), part.group(6)));
  }

  String name() {
    String levels = "@" + offered.oldest() + "-" + offered.newest() + ":" + level;
    return protocol + (terms.isEmpty() ? "" : "#" + terms) + levels + " " + release;
  }

  /** Both ends come to the same answer. */
  boolean fits(Greeting other) {
    return terms.equals(other.terms) && understands(other);
  }

  /** A node speaks to its site at the site's level, and two sites speak at the lower one's. */
  boolean understands(Greeting other) {
    IntStream spoken =
        terms.isEmpty()
            ? IntStream.of(Math.min(level, other.level))
            : IntStream.of(level, other.level);
    return protocol.equals(other.protocol)
        && offered.overlaps(other.offered)
        && spoken.allMatch(each -> each == 0 || (offered.has(each) && other.offered.has(each)));
  }

  /** What follows "runs". */
  String describe() {
    return "Crosscut %s (%s%s)".formatted(release, offered, level == 0 ? "" : ", now at " + level);
  }
}
