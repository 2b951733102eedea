package org.crosscut.client.ingest;

import java.util.List;
import java.util.Optional;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Receivers;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/** The banks of a running cluster, as a reader of input asks them. */
public final class ClusterReceivers implements Receivers {
  private final ClusterClient cluster;
  private final Sources stored;
  private final boolean isNamed;
  private final Reporter reporter;
  private @Nullable Profile forAllBanks;

  /**
   * @param source whose stored profile applies; null for the default
   */
  public ClusterReceivers(ClusterClient cluster, @Nullable String source, Reporter reporter) {
    this.cluster = cluster;
    this.reporter = reporter;
    stored = new Sources(cluster, source == null ? Ingest.DEFAULT_SOURCE : source);
    isNamed = source != null;
  }

  @Override
  public List<String> banks() {
    return cluster.banks();
  }

  @Override
  public List<String> formerBanks() {
    return cluster.formerBanks();
  }

  public String source() {
    return stored.source();
  }

  /** What its own bank keeps, or for a file for all banks, what all that keep one agree on. */
  @Override
  public Profile storedFor(InputFile file) {
    List<Optional<Profile>> answers =
        file.holder().isPresent()
            ? List.of(stored.at(cluster.banks().get(file.holder().getAsInt())))
            : Tasks.map(cluster.ownBanks(), isNamed ? stored::at : stored::ifUpAt);
    List<Profile> kept = answers.stream().flatMap(Optional::stream).distinct().toList();
    if (kept.size() > 1) {
      throw new Failure(
          ("%s is for all banks, but they keep different profiles for %s. Store one at all with"
                  + " 'crosscut declare %s %2$s --profile FILE', or give another --source.")
              .formatted(file.path(), source(), cluster.folder()));
    }
    if (kept.isEmpty() && isNamed) {
      reporter.note(
          "%s: no profile is stored for the source %s, so only the options count."
              .formatted(file.path(), source()));
    } else if (!kept.isEmpty() && !isNamed) {
      reporter.note(
          "%s is read by the profile of the source %s. If it comes from another, give --source NAME."
              .formatted(file.path(), source()));
    }
    Profile profile = kept.isEmpty() ? Profile.NONE : kept.getFirst();
    if (file.holder().isEmpty()) forAllBanks = profile;
    return profile;
  }

  /** Once it is known which banks a file goes to: one that was down may keep another profile. */
  public void requireSameProfileAt(List<String> banks) {
    Profile applied = forAllBanks;
    if (applied != null
        && !Tasks.map(banks, stored::at).stream()
            .flatMap(Optional::stream)
            .allMatch(applied::equals)) {
      throw new Failure(
          "a bank's profile of %s was not known when the file was read. Nothing was saved, so run the command again."
              .formatted(source()));
    }
  }

  @Override
  public Profile storedAnywhere() {
    return Tasks.map(cluster.ownBanks(), stored::ifUpAt).stream()
        .flatMap(Optional::stream)
        .map(Profile::ofBanks)
        .reduce(Profile.NONE, Profile::with);
  }
}
