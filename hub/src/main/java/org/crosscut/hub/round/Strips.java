package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphWriter;
import org.crosscut.hub.round.Waves.Range;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.spectral.components.Flood;
import org.crosscut.spectral.multilevel.HeadStart;
import org.crosscut.spectral.pass.Survey;

/**
 * Writes, surveys and floods a rank's rows, and searches their tiles, while their near parts
 * arrive, in <em>strips</em> that one thread each walks along. Strips are taken as their parts
 * come, which changes no row. Their degrees cross between ranks in {@link Waves}, so no message
 * depends on that either.
 */
final class Strips {
  /** A strip reads the parts before it in its block again, which is a tenth more at this length. */
  private static final int MOST_ROWS = 1 << 20;

  private static final int FEWEST_OF_A_RANK = 32;

  /** A graph, and what has been found out about it on the way. */
  record Written(Graph graph, Survey survey, Flood flood, HeadStart tiles) {}

  private final Team team;
  private final Uploaded uploaded;
  private final Parts parts;
  private final Progress progress;
  private final NearParts near;
  private final int first;
  private final GraphWriter writer;
  private final Survey.Ahead survey;
  private final Pool<MergedRows> sorters;
  private final List<List<Range>> waves;
  private final HeadStart tiles;
  private final boolean searchesTiles;

  /** The rows of each become whole in order. */
  private final int[] stretches;

  /** The strips that have been written, by their first row. */
  private final Map<Integer, Range> done = new HashMap<>();

  private boolean hasEnded;

  /** Waits for all far parts, and for every rank to have their edges. Collective. */
  Strips(
      RoundSpec spec,
      Team team,
      Layout layout,
      Tiling tiling,
      Uploaded uploaded,
      Parts parts,
      Progress progress) {
    this.team = team;
    this.uploaded = uploaded;
    this.parts = parts;
    this.progress = progress;
    this.first = tiling.vertices().first(team.rank());
    Reversed reversed = new Reversed(team, tiling, uploaded, progress);
    this.near = new NearParts(team, layout, tiling, uploaded);
    near.addNeighbours(reversed.neighbours());
    long nearEntries = near.isEmpty() ? 0 : 8L * tiling.vertices().count(team.rank());
    long entries = uploaded.count() + reversed.count() + nearEntries;
    this.writer = new GraphWriter(team, tiling.vertices(), reversed.neighbours(), entries);
    this.survey = new Survey.Ahead(writer);
    reversed.numberSources();
    this.sorters = new Pool<>(() -> new MergedRows(uploaded, reversed, near, writer, first));
    int share = Integer.highestOneBit(tiling.vertices().total() / team.size() / FEWEST_OF_A_RANK);
    this.stretches =
        tiling.stretches(
            team.rank(),
            v ->
                Math.ceilDiv(near.beyondReach(first + v) - first, GraphWriter.STRETCH)
                    * GraphWriter.STRETCH);

    this.waves =
        new Waves(tiling, Math.clamp(share, GraphWriter.STRETCH, MOST_ROWS))
            .of(team.rank(), stretches);
    this.tiles = new HeadStart(stretches, tiling.vertices().total(), spec.k(), spec.seed());
    this.searchesTiles = spec.method() == Method.MULTILEVEL && spec.k() > 1;
  }

  /** Collective. */
  Written write() {
    uploaded.beginWriting();
    Aside<Boolean> writing = new Aside<>("rows", this::writeAll);
    // Each fills the cores that the other leaves idle at the end of a batch.
    Aside<Boolean> searching = new Aside<>("tiles", this::searchAll);
    Aside<Flood> flooding = new Aside<>("flood", this::floodAll);
    try {
      for (List<Range> wave : waves) {
        if (!isWritten(wave)) writing.await();
        survey.share(v -> wave.stream().anyMatch(strip -> v >= strip.from() && v < strip.to()));
      }
      writing.await();
      searching.await();
      Flood flood = flooding.await();
      return new Written(writer.finish(), survey.finish(team), flood, tiles);
    } finally {
      flooding.stop();
      writing.stop();
      searching.stop();
    }
  }

  private Flood floodAll() {
    Flood flood = new Flood(writer.owned());
    for (List<Range> wave : waves) {
      if (!isWritten(wave)) break;
      flood.spread(
          wave.stream().map(strip -> new Flood.Stripe(strip.from(), strip.to())).toList(),
          writer::rows);
    }
    return flood;
  }

  private boolean writeAll() {
    try (var _ = progress.span("rows")) {
      List<Range> waiting = new ArrayList<>(waves.stream().flatMap(List::stream).toList());
      while (!waiting.isEmpty()) {
        List<Range> ready =
            uploaded
                .awaitSome(
                    waiting, strip -> near.haveCome(first + strip.from(), first + strip.to()))
                .stream()
                .limit(4L * Parallel.threads())
                .toList();
        waiting.removeAll(ready);
        ready.forEach(strip -> near.borrow(first + strip.from(), parts));
        Parallel.forEach(ready.size(), i -> sorters.use(rows -> rows.write(ready.get(i))));
        writer.publish();
        Parallel.forEach(ready.size(), i -> survey.measure(ready.get(i).from(), ready.get(i).to()));
        tell(() -> ready.forEach(strip -> done.put(strip.from(), strip)));
      }
      uploaded.awaitAll();
      return true;
    } finally {
      tell(() -> hasEnded = true);
    }
  }

  private boolean searchAll() {
    for (int[] searched = stretches; searchesTiles; ) {
      int[] before = searched;
      if (!await(() -> !Arrays.equals(wholeUpTo(), before))) break;
      int[] whole = wholeUpTo();
      Parallel.forEach(whole.length - 1, i -> tiles.advance(i, whole[i], writer::rows));
      searched = whole;
    }
    return true;
  }

  /** By stretch, its first row that is not written yet. */
  private synchronized int[] wholeUpTo() {
    int[] whole = stretches.clone();
    for (int i = 0; i + 1 < whole.length; i++) {
      for (Range next; whole[i] < stretches[i + 1] && (next = done.get(whole[i])) != null; ) {
        whole[i] = next.to();
      }
    }
    return whole;
  }

  private synchronized void tell(Runnable change) {
    change.run();
    notifyAll();
  }

  /** Waits until it is, or the writing has failed. */
  boolean isWritten(List<Range> wave) {
    return await(() -> wave.stream().allMatch(strip -> done.containsKey(strip.from())));
  }

  /** Returns false if the writing ends first. */
  private synchronized boolean await(BooleanSupplier condition) {
    try {
      while (!hasEnded && !condition.getAsBoolean()) wait();
      return condition.getAsBoolean();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }
}
