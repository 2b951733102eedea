package org.crosscut.protocol.control;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of a clustering's files, each already on a majority of the site's disks.
 *
 * @param outcome absent while a bank is only prepared, since it comes with the commit
 * @param labels absent at the hub
 * @param audit present only on a cluster that is audited
 */
public record Stored(@Nullable String outcome, @Nullable String labels, @Nullable String audit) {
  public Stream<String> names() {
    return Stream.of(outcome, labels, audit).flatMap(Stream::ofNullable);
  }
}
