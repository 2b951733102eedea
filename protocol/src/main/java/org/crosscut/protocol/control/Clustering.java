package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;

/** A committed clustering as one site holds it. */
public record Clustering(Manifest manifest, Stored files) {
  public AttemptId attempt() {
    return new AttemptId(manifest.id(), manifest.attempts());
  }

  /** The name of its outcome's file, which is the same at every site. */
  public String outcome() {
    return Objects.requireNonNull(files.outcome());
  }

  /** Whether its times and bytes have been appended. */
  public boolean finished() {
    return manifest.finishedAt() != null;
  }

  /** The list with this one last, in place of any with its id, cut to the newest {@code kept}. */
  List<Clustering> appendedTo(List<Clustering> earlier, int kept) {
    List<Clustering> all =
        Stream.concat(
                earlier.stream().filter(other -> other.manifest.id() != manifest.id()),
                Stream.of(this))
            .toList();
    return List.copyOf(all.subList(Math.max(0, all.size() - kept), all.size()));
  }
}
