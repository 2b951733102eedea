package org.crosscut.protocol.outcome;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Room;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * What has become of each cluster and island since an earlier round, in flat arrays.
 *
 * <pre>
 * Lineage = since:round sources (change count (source - id):signed{count}){ids}
 * </pre>
 */
public final class Lineage {
  /** In place of a round's id, when no bank had earlier labels. */
  public static final long NO_ROUND = 0;

  private static final int SIZES = Candidate.CONTEXTS;
  private static final int CHANGE = SIZES + 1;
  private static final int COUNT = CHANGE + 1;
  private static final int SOURCE = COUNT + 1;

  /** The first context that this class leaves to others. */
  static final int CONTEXTS = SOURCE + 1;

  private static final List<Change> CHANGES = List.of(Change.values());

  /** How a cluster differs from those that it came from. */
  public enum Change {
    NEW,
    STEADY,
    GROWN,
    SHRUNK,
    SPLIT,
    MERGED
  }

  private final long since;
  private final Change[] change;
  private final int[] start;
  private final int[] source;

  /** Id c came from the earlier ids {@code source[start[c]..start[c + 1])}, main one first. */
  public Lineage(long since, Change[] change, int[] start, int[] source) {
    this.since = since;
    this.change = change;
    this.start = start;
    this.source = source;
  }

  /** For a first round, in which every id is new. */
  public static Lineage none(int ids) {
    Change[] change = new Change[ids];
    Arrays.fill(change, Change.NEW);
    return new Lineage(NO_ROUND, change, new int[ids + 1], new int[0]);
  }

  /** The round that is compared with, or {@link #NO_ROUND}. */
  public long since() {
    return since;
  }

  public Change change(int id) {
    return change[id];
  }

  /** The ids, in the earlier round, of the clusters that this one came from. */
  public List<Integer> from(int id) {
    return Arrays.stream(source, start[id], start[id + 1]).boxed().toList();
  }

  void write(SymbolWriter out) {
    Outcome.putRound(out, SIZES, since);
    out.put(SIZES, source.length);
    for (int id = 0; id < change.length; id++) {
      out.put(CHANGE, change[id].ordinal());
      out.put(COUNT, start[id + 1] - start[id]);
      for (int entry = start[id]; entry < start[id + 1]; entry++) {
        out.putSigned(SOURCE, source[entry] - id);
      }
    }
  }

  static Lineage read(SymbolReader in, int ids) {
    long since = Outcome.getRound(in, SIZES);
    int sources = in.getCount(SIZES);
    return Room.make(Integer.BYTES * (2L * ids + sources), () -> read(in, ids, since, sources));
  }

  private static Lineage read(SymbolReader in, int ids, long since, int sources) {
    int[] source = new int[sources];
    Change[] change = new Change[ids];
    int[] start = new int[ids + 1];
    for (int id = 0; id < ids; id++) {
      change[id] = CHANGES.get(in.getBelow(CHANGE, CHANGES.size()));
      start[id + 1] = start[id] + in.getBelow(COUNT, source.length - start[id] + 1L);
      for (int entry = start[id]; entry < start[id + 1]; entry++) {
        source[entry] = id + in.getSigned(SOURCE);
      }
    }
    return new Lineage(since, change, start, source);
  }
}
