package org.crosscut.site.keys;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.Handshakes.Cause;
import org.crosscut.net.tls.Handshakes.Refusal;
import org.crosscut.net.tls.Validity;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up a node's renewed certificate, and reports those that lapse and releases that differ. */
public final class KeyWatch {
  private static final Logger LOG = LoggerFactory.getLogger(KeyWatch.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Node node;
  private final Expiries expiries;
  private final Revocations revocations;
  private volatile @Nullable String unfitRenewal;

  private KeyWatch(Node node) {
    this.node = node;
    expiries = new Expiries(node);
    revocations = new Revocations(node);
  }

  /** Reads a node's keys, and refuses ones that were made for another place in the consortium. */
  public static Credentials load(NodeConfig config) throws IOException {
    Credentials credentials = Credentials.load(Path.of(config.keys()), config.banks());
    int sites = config.sites().size();
    if (credentials.sites().size() != sites || credentials.site() != config.siteNumber()) {
      throw new IOException(
          "consortium.pem in %s has this site as number %d of %d, but %s is number %d of %d"
              .formatted(
                  config.keys(),
                  List.copyOf(credentials.sites()).indexOf(credentials.site()) + 1,
                  credentials.sites().size(),
                  config.site(),
                  config.sites().indexOf(config.site()) + 1,
                  sites));
    }
    return credentials;
  }

  public static KeyWatch start(Node node) {
    KeyWatch watch = new KeyWatch(node);
    node.troubles().watch("certificate", watch::lapses);
    node.troubles().watch("certificate", () -> Optional.ofNullable(watch.unfitRenewal));
    node.troubles().watch("version", () -> joined(watch.refusals(Cause.RELEASE)));
    node.troubles().watch("banks", () -> joined(watch.refusals(Cause.BANKS)));
    node.repeat("keys", PAUSE, watch::refresh);
    watch.revocations.start();
    return watch;
  }

  public Revocations revocations() {
    return revocations;
  }

  /** When certificates expire: this node's, its {@code authority}'s and its workers'. */
  public Map<String, Instant> expiries() {
    return expiries.known();
  }

  /** Says that these sites cannot be reached or, of one that this node turns away, why it does. */
  public String whyUnreachable(List<Integer> sites) {
    Stream<String> silent =
        sites.stream()
            .filter(site -> whyRefused(site).isEmpty())
            .map(node.consortium()::nameOf)
            .reduce((first, second) -> first + ", " + second)
            .map(names -> "cannot reach " + names)
            .stream();
    return joined(Stream.concat(silent, sites.stream().flatMap(site -> whyRefused(site).stream())))
        .orElse("");
  }

  private Optional<String> whyRefused(int site) {
    return Stream.of(Cause.values())
        .flatMap(cause -> node.credentials().handshakes().refusals(cause).stream())
        .filter(refusal -> refusal.site() == site)
        .map(this::describe)
        .findFirst();
  }

  private void refresh() {
    try {
      if (node.credentials().refresh()) {
        LOG.info(
            "took up a certificate valid until {}", Validity.end(node.credentials().certificate()));
      }
      unfitRenewal = null;
    } catch (IOException e) {
      String trouble = "still uses its old certificate: " + e.getMessage();
      if (!trouble.equals(unfitRenewal)) {
        LOG.warn(trouble);
      }
      unfitRenewal = trouble;
    }
    expiries.tellVoters();
  }

  private Optional<String> lapses() {
    Stream<String> inSite =
        expiries().entrySet().stream()
            .flatMap(entry ->
                Validity.lapse(entry.getValue())
                    .map(lapse -> "the certificate of " + holder(entry.getKey()) + " " + lapse)
                    .stream());
    return joined(Stream.concat(inSite, refusals(Cause.CERTIFICATE)));
  }

  private String holder(String name) {
    return name.equals(Expiries.AUTHORITY) ? node.config().site() + "'s authority" : name;
  }

  private Stream<String> refusals(Cause cause) {
    return node.credentials().handshakes().refusals(cause).stream().map(this::describe);
  }

  private String describe(Refusal refusal) {
    String site = node.consortium().nameOf(refusal.site());
    boolean own = refusal.site() == node.config().siteNumber();
    return switch (refusal.cause()) {
      case CERTIFICATE ->
          "the certificate of %s%s %s"
              .formatted(refusal.node(), own ? "" : " at " + site, refusal.detail());
      case RELEASE, BANKS -> (own ? refusal.node() : site) + " " + refusal.detail();
    };
  }

  private static Optional<String> joined(Stream<String> details) {
    return details.distinct().reduce((first, second) -> first + "; " + second);
  }
}
