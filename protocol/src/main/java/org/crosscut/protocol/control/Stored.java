package org.crosscut.protocol.control;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of a clustering's files, each already on a majority of the site's disks.
 *
 * @param labels absent at the hub
 * @param audit present only on a cluster that is audited
 */
public record Stored(String outcome, @Nullable String labels, @Nullable String audit) {
  public Stream<String> names() {
    return Stream.concat(
        Stream.of(outcome), Stream.concat(Stream.ofNullable(labels), Stream.ofNullable(audit)));
  }
}
