package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Plurality.OFFSET;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;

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

  /** A vertex whose region has this share of its votes does not vote again in the same series. */
  private static final float FIRM_SHARE = 0.6f;

  private static final int WORDS_A_TASK = Integer.getInteger("wt",32);

  private final Graph graph;
  private final int[] label;
  private final int closed;
  private final int regions;

  /** By label plus {@link Plurality#OFFSET}; zero for those that get no votes. */
  private final float[] appeal;

  private final long[] free;
  private final long[] unsettled;
  private final long[] moving;

  /** By owned vertex, its new region if it is moving. */
  private final int[] choice;

  private final Queue<Teller> tellers = new ConcurrentLinkedQueue<>();

  /**
   * @param closed labels below this get no votes
   * @param regions all labels are below this
   */
  Ballot(Graph graph, int[] label, int closed, int regions) {
    this.graph = graph;
    this.label = label;
    this.closed = closed;
    this.regions = regions;
    this.appeal = new float[OFFSET + regions];
    Arrays.fill(appeal, OFFSET + closed, appeal.length, 1);
    this.free = new long[Math.ceilDiv(graph.owned(), Long.SIZE)];
    this.unsettled = new long[free.length];
    this.moving = new long[free.length];
    this.choice = new int[graph.owned()];
    Parallel.forRange(graph.owned(), WORDS_A_TASK * Long.SIZE, this::enrol);
  }

  private void enrol(int from, int to) {
    for (int v = from; v < to; v++) {
      free[v / Long.SIZE] |= (label[v] == Regions.FREE ? 1L : 0L) << v;
      unsettled[v / Long.SIZE] |= (label[v] >= closed ? 1L : 0L) << v;
    }
  }

  /** Sets the factor on an open region's votes, which is 1 at first. */
  void weigh(int region, double factor) {
    appeal[OFFSET + region] = (float) factor;
  }

  /**
   * Finds the vertices that would change region. Unless {@code everyone}, only free ones vote.
   * Collective.
   *
   * @return for all ranks together, the change in each region's size, and last the number of moves
   */
  long[] poll(long seed, int turn, boolean everyone) {
    long salt = Hashing.mix(seed, turn / TURNS_A_SWEEP, graph.first());
    long side = turn % TURNS_A_SWEEP == 0 ? 0 : -1L;
    Parallel.forRange(
        free.length,
        WORDS_A_TASK,
        (from, to) -> {
          Teller idle = tellers.poll();
          Teller teller = idle == null ? new Teller() : idle;
          teller.count(from, to, salt, side, everyone);
tellers.add(teller);
        });
    return Collectives.sum(graph.team(), collectChanges());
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
        moving.length,
        WORDS_A_TASK * Long.SIZE / 8,
        (from, to) -> {
          forMoving(from, to, v -> label[v] = choice[v]);
          for (int word = from; word < to; word++) {
            unsettled[word] |= moving[word];
            free[word] &= ~moving[word];
          }
        });
    graph.refreshChanged(label, mark -> forMoving(0, moving.length, mark));
  }

  private void forMoving(int fromWord, int toWord, IntConsumer action) {
    for (int word = fromWord; word < toWord; word++) {
      for (long bits = moving[word]; bits != 0; bits &= bits - 1) {
        action.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  /** One thread's scratch space. */
  private final class Teller implements Plurality.Verdicts {
    /** Indexed like {@link #appeal}, with the number of moves last. */
    private final int[] change = new int[OFFSET + regions + 1];

    private final int[] voters = new int[WORDS_A_TASK * Long.SIZE];
    private final Plurality plurality = new Plurality(graph, label, appeal, Plurality.HAS_VECTORS);

    void count(int fromWord, int toWord, long salt, long side, boolean everyone) {
      int count = 0;
      for (int word = fromWord; word < toWord; word++) {
        long due = everyone ? unsettled[word] & (Hashing.mix(salt, word) ^ side) : 0;
        for (long bits = free[word] | due; bits != 0; bits &= bits - 1) {
          voters[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
        moving[word] = 0;
      }
      plurality.count(voters, count, (int) salt, this);
      for (int word = fromWord; word < toWord; word++) {
        change[OFFSET + regions] += Long.bitCount(moving[word]);
      }
    }

    /** Each test here would be a guess as a branch, so each is a sign bit. */
    @Override
    public void accept(int v, int winner, float won, float all) {
      int own = label[v];
      int heard = -Float.floatToRawIntBits(won) >> 31;
      int differs = (winner ^ own) & heard;
      int moves = (differs | -differs) >>> 31;
      int firm = ~Float.floatToRawIntBits(won - FIRM_SHARE * all) >>> 31 & heard & ~moves;
      choice[v] = own ^ differs;
      change[OFFSET + own] -= moves;
      change[OFFSET + choice[v]] += moves;
      moving[v >> 6] |= (long) moves << v;
      unsettled[v >> 6] &= ~((long) firm << v);
    }
  }
}
