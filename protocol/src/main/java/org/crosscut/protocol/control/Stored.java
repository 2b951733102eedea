package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of a clustering's files, each already on a majority of the site's disks.
 *
 * @param outcome absent while a bank is only prepared, since it comes with the commit
 * @param labels absent at the hub
 * @param labelParts the further files that {@code labels} lists, and those that a bank's {@code
 *     audit} does
 * @param blocks at a bank, files that only make the next round quicker
 * @param audit present only on a cluster that is audited
 * @param flows at a bank that has ever searched for flows, its part of those that are listed or
 *     remembered
 * @param groups absent below level 4, and at a hub that has only copied the clustering
 */
public record Stored(
    @Nullable String outcome,
    @Nullable String labels,
    List<String> labelParts,
    List<String> blocks,
    @Nullable String audit,
    @Nullable String flows,
    @Nullable Grouped groups) {
  /** Earlier releases' logs lack the lists. */
  public Stored {
    labelParts = List.copyOf(Objects.requireNonNullElse(labelParts, List.of()));
    blocks = List.copyOf(Objects.requireNonNullElse(blocks, List.of()));
  }

  public Stored(
      @Nullable String outcome,
      @Nullable String labels,
      List<String> labelParts,
      @Nullable String audit) {
    this(outcome, labels, labelParts, List.of(), audit, null, null);
  }

  public Stored(@Nullable String outcome, @Nullable String labels, @Nullable String audit) {
    this(outcome, labels, List.of(), audit);
  }

  Stored withOutcome(String name) {
    return new Stored(name, labels, labelParts, blocks, audit, flows, groups);
  }

  public Stored withBlocks(List<String> names) {
    return new Stored(outcome, labels, labelParts, names, audit, flows, groups);
  }

  public Stored withFlows(@Nullable String name) {
    return new Stored(outcome, labels, labelParts, blocks, audit, name, groups);
  }

  public Stored withGroups(@Nullable Grouped next) {
    return new Stored(outcome, labels, labelParts, blocks, audit, flows, next);
  }

  public Stream<String> names() {
    Stream<String> ofGroups = groups == null ? Stream.empty() : groups.files().stream();
    return Stream.of(
            Stream.of(outcome, labels, audit, flows),
            labelParts.stream(),
            blocks.stream(),
            ofGroups)
        .flatMap(names -> names.flatMap(Stream::ofNullable));
  }
}
