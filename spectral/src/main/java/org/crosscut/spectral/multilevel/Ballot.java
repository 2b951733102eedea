package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

/**
 * A series of turns of voting in {@link Regions}. A turn first {@linkplain #poll polls} the
 * vertices and changes no label, so its outcome does not depend on threads. Nothing else may change
 * the labels during a series.
 *
 * <p>Sets of owned vertices are bits, 64 to a word.
 */
final class Ballot {
  /** A vertex with a region votes once in this many turns, or neighbours would swap labels. */
  static final int TURNS_A_SWEEP = 2;

  /** Added to a label, this makes an index of {@link Regions#FREE} and {@link Regions#OUT} too. */
  private static final int OFFSET = -Regions.FREE;

  private static final int WORDS_A_TASK = 64;
  private static final int WORDS_A_PAGE = Graph.PAGE_ROWS / Long.SIZE;
  private static final int PAGES_A_TASK = 8;
  private static final float ROUNDING_SLACK = 1.01f;

  private final Graph graph;
  private final int[] label;
  private final int closed;
  private final int regions;
  private final float firmShare;

  /** By label plus {@link #OFFSET}; zero for those that get no votes. */
  private final float[] appeal;

  private final long[] free;
  private final long[] unsettled;
  private final long[] moving;

  /** By page of rows, the new regions of those that are moving, in their order. */
  private final IntArrayList[] choices;

  private final Queue<Teller> tellers = new ConcurrentLinkedQueue<>();

  private double negligible;
  private float quorum;
  private boolean together;

  /**
   * @param closed labels below this get no votes
   * @param regions all labels are below this
   * @param asked marks the owned vertices that may vote
   */
  Ballot(Graph graph, int[] label, int closed, int regions, long[] asked, double firmShare) {
    this.firmShare = (float) firmShare;
    this.graph = graph;
    this.label = label;
    this.closed = closed;
    this.regions = regions;
    this.appeal = new float[OFFSET + regions];
    Arrays.fill(appeal, OFFSET + closed, appeal.length, 1);
    this.free = Marks.between(label, asked, Regions.FREE, Regions.FREE);
    this.unsettled = Marks.between(label, asked, closed, Integer.MAX_VALUE);
    this.moving = new long[free.length];
    this.choices = new IntArrayList[Math.ceilDiv(graph.owned(), Graph.PAGE_ROWS)];
    Arrays.setAll(choices, _ -> new IntArrayList(0));
  }

  /** Sets the factor on each open region's votes, which is 1 at first and never more. */
  void weigh(IntToDoubleFunction factor) {
    for (int region = closed; region < regions; region++) {
      appeal[OFFSET + region] = (float) factor.applyAsDouble(region);
    }
  }

  /**
   * From now on a free vertex stays so while the free have most of its votes, unless one region has
   * this share of those in play. The regions are taken for whole, so one that joins firmly votes no
   * more.
   */
  void demand(float share) {
    quorum = share;
  }

  /** Nearly all will stay, so the next poll asks both halves: it then reads the rows in order. */
  void expectCalm() {
    together = true;
  }

  /**
   * From now on, those that have a region stop voting once fewer than so many on all ranks are
   * unsettled. A lone row costs as much to read as twenty in a run, and refinement follows.
   */
  void neglect(double vertices) {
    negligible = vertices;
  }

  /** The owned vertices that are free, or would go on voting. */
  long[] open() {
    return Marks.union(unsettled, free);
  }

  private Teller idleTeller() {
    Teller idle = tellers.poll();
    return idle == null ? new Teller() : idle;
  }

  /**
   * Finds the vertices that would change region. Unless {@code everyone}, only free ones vote.
   * Collective.
   *
   * @return for all ranks together, the change in each region's size, and last the number of moves
   */
  long[] poll(long seed, int turn, boolean everyone) {
    long salt = Hashing.mix(seed, turn / TURNS_A_SWEEP, graph.first());
    long[] voters = everyone ? freeAndDue(salt, turn % TURNS_A_SWEEP) : free;
    together = false;
    Arrays.fill(moving, 0);
    Arrays.stream(choices).forEach(IntArrayList::clear);
    Neighbours.forEach(
        graph,
        voters,
        rows -> {
          Teller teller = idleTeller();
          teller.count(rows, salt);
          tellers.add(teller);
        });
    return Collectives.sum(graph.team(), collectChanges());
  }

  private long[] freeAndDue(long salt, int side) {
    return Marks.union(free, together ? unsettled : Marks.halfInRuns(unsettled, graph, salt, side));
  }

  private long[] collectChanges() {
    long[] change = new long[regions + 1];
    List<Teller> all = List.copyOf(tellers);
    Parallel.forRange(
        change.length,
        WORDS_A_TASK * Long.SIZE,
        (from, to) -> {
          for (Teller teller : all) {
            for (int i = from; i < to; i++) {
              change[i] += teller.change[OFFSET + i];
            }
            Arrays.fill(teller.change, OFFSET + from, OFFSET + to, 0);
          }
        });
    return change;
  }

  /** Makes the moves of the last poll. Collective. */
  void apply() {
    Parallel.forRange(
        choices.length,
        PAGES_A_TASK,
        (from, to) -> {
          for (int page = from; page < to; page++) {
            move(page);
          }
        });
    graph.refreshChanged(label, moving);
    if (negligible > 0 && Collectives.sum(graph.team(), Marks.count(unsettled)) < negligible) {
      Arrays.fill(unsettled, 0);
    }
  }

  private void move(int page) {
    IntArrayList choice = choices[page];
    for (int word = page * WORDS_A_PAGE, next = 0; next < choice.size(); word++) {
      for (long bits = moving[word]; bits != 0; bits &= bits - 1) {
        label[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = choice.getInt(next++);
      }
      free[word] &= ~moving[word];
    }
  }

  /** One thread's scratch space. Its arrays by region are indexed like {@link #appeal}. */
  private final class Teller {
    private final int[] change = new int[OFFSET + regions + 1];

    /** A region's votes as a float, above the stamp of the voter who cast them: never cleared. */
    private final long[] votes = new long[OFFSET + regions];

    private final int[] chosen = new int[Long.SIZE + 1];
    private int stamp;
    private int choice;

    /** Whether {@link #staysFirm} is worth trying. It changes no outcome. */
    private boolean manyAreFirm;

    /** A batch has all voters of its words, and one thread all batches of a page, in order. */
    void count(Neighbours rows, long salt) {
      int[] heard = rows.lookUp(label);
      for (int i = 0; i < rows.count(); ) {
        i = count(rows, heard, i, salt);
      }
    }

    /** Counts one word's voters, from the first, and returns the place after them. */
    private int count(Neighbours rows, int[] heard, int first, long salt) {
      int[] voter = rows.vertices();
      int[] start = rows.start();
      float[] weight = rows.weight();
      int word = voter[first] >>> 6;
      long hash = Hashing.mix(~salt, word);
      long moves = 0;
      long firm = 0;
      int moved = 0;
      long probing = quorum > 0 ? ~free[word] : -1;
      int i = first;
      for (; i < rows.count() && voter[i] >>> 6 == word; i++) {
        int v = voter[i];
        if (manyAreFirm && staysFirm(v, heard, weight, start[i], start[i + 1])) {
          firm |= 1L << v;

          continue;
        }
        int outcome =
            vote(v, heard, weight, start[i], start[i + 1], (int) Long.rotateLeft(hash, v));

        int differs = choice == label[v] ? 0 : 1;
        change[OFFSET + label[v]] -= differs;
        change[OFFSET + choice] += differs;
        chosen[moved] = choice;
        moved += differs;
        moves |= (long) differs << v;
        firm |= (long) outcome << v & ~(moves & probing);
      }
      unsettled[word] = (unsettled[word] | moves) & ~firm;
      manyAreFirm = 2 * Long.bitCount(firm) > i - first;
      change[OFFSET + regions] += Long.bitCount(moves);
      moving[word] = moves;
      IntArrayList ofPage = choices[word / WORDS_A_PAGE];
      ofPage.addElements(ofPage.size(), chosen, 0, moved);
      return i;
    }

    /**
     * Whether the voter's own region is sure to win with a firm share. A tally would be slowest
     * just then, as each vote would wait for the sum before it to be stored.
     */
    private boolean staysFirm(int v, int[] heard, float[] weight, int from, int to) {
      Hoist.arrays(heard, weight);
      int region = label[v];
      float all = 0;
      float own = 0;
      for (int e = from; e < to; e++) {
        int differs = heard[e] ^ region;
        all += weight[e];
        own +=
            Float.intBitsToFloat(
                Float.floatToRawIntBits(weight[e]) & ~((differs | -differs) >> 31));
      }
      return own >= firmShare * all && own * appeal[OFFSET + region] > ROUNDING_SLACK * (all - own);
    }

    /**
     * Leaves the winner in {@link #choice}, and returns 1 if it has a firm share. Equal amounts tie
     * often; the hash keeps ties from always going to the same regions.
     */
    private int vote(int v, int[] heard, float[] weight, int from, int to, int hash) {
      if (++stamp == 0) {
        Arrays.fill(votes, 0);
      }

      long[] tally = votes;
      float[] factor = appeal;
      int own = stamp;
      Hoist.arrays(heard, weight, tally, factor);
      float all = 0;
      long best = 0;
      for (int e = from; e < to; e++) {
        int region = OFFSET + heard[e];
        float vote = weight[e];
        float sum = current(tally[region], own) + vote;
        tally[region] = above(sum, own);
        all += vote;
        long behind = above(sum * factor[region], region ^ hash) - best;
        best += behind & ~(behind >> 63);
      }
      if (best >>> Integer.SIZE == 0) {
        choice = label[v];
        return 0;
      }
      int winner = (int) best ^ hash;
      float won = votesFor(winner);
      float inPlay = quorum > 0 ? all - votesFor(OFFSET + Regions.OUT) : 0;
      boolean tooFew = won < quorum * inPlay && votesFor(OFFSET + Regions.FREE) > won;
      choice = tooFew && label[v] == Regions.FREE ? Regions.FREE : winner - OFFSET;
      return won >= firmShare * all ? 1 : 0;
    }

    private float votesFor(int region) {
      return current(votes[region], stamp);
    }
  }

  /** The votes, or zero if they are another voter's, without a branch that would be a guess. */
  private static float current(long stamped, int stamp) {
    int stale = (int) stamped ^ stamp;
    return Float.intBitsToFloat((int) (stamped >>> 32) & ~((stale | -stale) >> 31));
  }

  private static long above(float value, int low) {
    return (long) Float.floatToRawIntBits(value) << 32 | Integer.toUnsignedLong(low);
  }
}
