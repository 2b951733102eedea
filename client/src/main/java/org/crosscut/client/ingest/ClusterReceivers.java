package org.crosscut.client.ingest;

import java.util.List;
import java.util.Optional;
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
  private final @Nullable Sources stored;
  private final Reporter reporter;

  /**
   * @param source whose stored profile applies, if any does
   */
  public ClusterReceivers(ClusterClient cluster, @Nullable String source, Reporter reporter) {
    this.cluster = cluster;
    this.reporter = reporter;
    stored = source == null ? null : new Sources(cluster, source);
  }

  @Override
  public List<String> banks() {
    return cluster.banks();
  }

  @Override
  public List<String> formerBanks() {
    return cluster.formerBanks();
  }

  @Override
  public Profile storedFor(InputFile file) {
    return stored == null ? Profile.NONE : stored.forFile(file, reporter);
  }

  @Override
  public Profile storedAnywhere() {
    if (stored == null) return Profile.NONE;
    return Tasks.map(cluster.ownBanks(), stored::ifUpAt).stream()
        .flatMap(Optional::stream)
        .map(Profile::ofBanks)
        .reduce(Profile.NONE, Profile::with);
  }
}
