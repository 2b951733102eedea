package org.crosscut.bank.round.build;

import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Builds a share in the quickest way that is open: by a fold of what stands, else by reading the
 * ledger on the layout, else from nothing. The first two give the same bits, so the ranges need not
 * choose alike. Whether the layout will do follows from the cut, and they agree on it.
 */
public final class Shares {
  /** Hears of the vertices, once, and before the pairs are sorted if that is possible. */
  public interface Listener {
    Listener NONE = (_, _, _, _) -> {};

    /** As in {@link Share}. None may be changed. */
    void numbered(int[] vertexOfId, long[] live, int[] pieceStarts, int vertices);

    /** Is shown the pairs of a fold as they are made. They may yet be given up for others. */
    default Pairs.Watcher watcher() {
      return Pairs.Watcher.NONE;
    }
  }

  /**
   * One range's tiles on a layout. Making them is collective only at the very end.
   *
   * @param places with the newcomers
   * @param live as {@link Share#live}, but only of this range's tiles
   * @param residue all of it if the ledger was read, and else this range's part
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Part(Pairs pairs, Places places, long[] live, Residue residue) {}

  /** Has tiles that were made ready before the cut. */
  public interface Folder {
    /** It is empty, and has sent nothing, if the ledger must be read. */
    Optional<Part> fold(
        Team ranges, ShareSource cut, Layout layout, Pairs.Watcher watcher, Progress progress);

    /** Hears that the layout is of no more use, which the next preparation will then find too. */
    default void discard() {}
  }

  private Shares() {}

  /** Collective. */
  public static Share build(
      Team ranges,
      ShareSource cut,
      @Nullable Layout layout,
      @Nullable Folder standing,
      Listener listener,
      Progress progress) {
    progress.stage("names");
    if (layout != null) {
      try {
        Share share = onLayout(ranges, cut, layout, standing, listener.watcher(), progress);
        listener.numbered(
            share.vertexOfId(), share.live(), share.pieceStarts(), share.pairs().vertices());
        return share;
      } catch (Places.Outgrown _) {
        if (standing != null) standing.discard();
        LoggerFactory.getLogger(Shares.class)
            .info("the graph has changed too much for its layout, so this round makes its own");
      }
    }
    return new Founding(cut, false, layout == null ? 0 : layout.districts())
        .build(ranges, listener, progress);
  }

  private static Share onLayout(
      Team ranges,
      ShareSource cut,
      Layout layout,
      @Nullable Folder standing,
      Pairs.Watcher watcher,
      Progress progress) {
    expect(progress, cut.accounts(), layout.plan(), layout.pairs());
    Optional<Part> folded =
        standing == null ? Optional.empty() : standing.fold(ranges, cut, layout, watcher, progress);
    Part part = folded.orElseGet(() -> Reading.of(ranges, cut, layout.open(cut), progress));
    try {
      long[] inside = {entries(part.pairs, Tile.INSIDE, _ -> true), folded.isEmpty() ? 1 : 0};
      // By range, its pairs inside tiles and whether it has read the ledger.
      long[] all = Collectives.allGather(ranges, inside);
      int[] ranks = IntStream.range(0, ranges.size()).toArray();
      if (!layout.suits(part.pairs.count(), IntStream.of(ranks).mapToLong(r -> all[2 * r]).sum())) {
        throw new Places.Outgrown();
      }
      int reader = IntStream.of(ranks).filter(r -> all[2 * r + 1] > 0).findFirst().orElse(-1);
      part.pairs.tiles().rewind();
      return new Share(
          part.pairs,
          part.places.plan().pieceStarts(),
          part.places.ghostBank(),
          part.places.vertexOfId(),
          Collectives.reduce(ranges, part.live, (a, b) -> a | b),
          reader < 0 || reader == ranges.rank() ? part.residue : new Residue());
    } catch (RuntimeException | Error e) {
      part.pairs.close();
      throw e;
    }
  }

  /** Of some of this range's tiles. */
  static long entries(Pairs pairs, int kinds, IntPredicate tiles) {
    return IntStream.range(0, pairs.tiles().count())
        .filter(tiles.and(pairs.tiles()::isMine))
        .mapToLong(index -> pairs.read(index, tile -> tile.entries(kinds)))
        .sum();
  }

  static void expect(Progress progress, int ids, Plan plan, long pairs) {
    int ghosts = plan.vertices() - plan.own();
    progress.expect(new ShareMemory(ids, plan.own(), ghosts, pairs).peakBytes());
  }
}
