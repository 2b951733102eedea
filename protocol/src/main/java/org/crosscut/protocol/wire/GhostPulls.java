package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.codec.FormatException;

/**
 * From a payer's bank to a payee's, in a round with groups: which clusters pay each ghost, and
 * roughly how much. A message covers one {@link GhostLabels#SEGMENT}, and only the ghosts whose
 * pulls differ from those of the turn before.
 *
 * <pre>
 * Pulls = Envelope("ghost-pulls", 1, Symbols(places:set (count Pull{count}){places}))
 * Pull  = cluster step:signed payers
 * </pre>
 *
 * <p>{@code cluster} is 0 for the one that the hub gave the ghost, and else the label plus one.
 * Weights are in steps of 41%, each counted from the one before. In memory a pull is one int, and
 * {@link #MOST} tables hold the ghosts' strongest, second strongest and so on.
 */
public final class GhostPulls {
  public static final String TOPIC = "ghost-pulls";

  /** For each ghost. */
  public static final int MOST = 3;

  /** In place of a pull. */
  public static final int NONE = 0;

  private static final int PAYERS_BITS = 6;
  private static final int STEP_BITS = 10;
  private static final int STEPS = 1 << STEP_BITS;
  private static final double STEP = StrictMath.log(2) / 2;

  private static final int COUNT = 0;
  private static final int WEIGHT = 1;
  private static final int PAYERS = 2;
  private static final int CLUSTER = 3;
  private static final int PLACES = CLUSTER + MOST;

  private GhostPulls() {}

  /** Rounds the weight and the payers. */
  public static int pull(int label, double weight, double payers) {
    return pack(
        label,
        Math.clamp(Math.round(StrictMath.log(weight) / STEP) + STEPS / 2, 0, STEPS - 1),
        Math.clamp(Math.round(payers), 1, (1 << PAYERS_BITS) - 1));
  }

  private static int pack(int label, int step, int payers) {
    return (label << STEP_BITS | step) << PAYERS_BITS | payers;
  }

  public static int label(int pull) {
    return pull >>> (STEP_BITS + PAYERS_BITS);
  }

  public static float weight(int pull) {
    return (float) StrictMath.exp((step(pull) - STEPS / 2) * STEP);
  }

  public static int payers(int pull) {
    return pull & ((1 << PAYERS_BITS) - 1);
  }

  private static int step(int pull) {
    return (pull >>> PAYERS_BITS) % STEPS;
  }

  /** Codes the tables' entries from {@code from} to {@code to}, with the hub's labels of those. */
  public static byte[] encode(int[][] before, int[][] now, int[] assigned, int from, int to) {
    int[] places =
        Indices.where(
            to - from,
            i -> IntStream.range(0, MOST).anyMatch(r -> before[r][from + i] != now[r][from + i]));
    SymbolWriter out = new SymbolWriter();
    out.putSet(PLACES, places, to - from);
    int last = 0;
    for (int place : places) {
      int at = from + place;
      int count = (int) Arrays.stream(now).filter(table -> table[at] != NONE).count();
      out.put(COUNT, count);
      for (int rank = 0; rank < count; rank++) {
        int pull = now[rank][at];
        out.put(CLUSTER + rank, label(pull) == assigned[at] ? 0 : label(pull) + 1);
        out.putSigned(WEIGHT, step(pull) - last);
        out.put(PAYERS, payers(pull) - 1);
        last = step(pull);
      }
    }
    return out.seal(TOPIC, 1);
  }

  /** Brings the same entries of the receiver's tables up to date. */
  public static void decodeInto(
      byte[] bytes, int k, int[][] tables, int[] assigned, int from, int to) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    int step = 0;
    for (int place : in.getSet(PLACES, to - from)) {
      int at = from + place;
      int count = in.getBelow(COUNT, MOST + 1);
      for (int rank = 0; rank < count; rank++) {
        int cluster = in.getBelow(CLUSTER + rank, k + 1L);
        int label = cluster == 0 ? assigned[at] : cluster - 1;
        step += in.getSigned(WEIGHT);
        if (label >= k || step < 0 || step >= STEPS) {
          throw new FormatException("a pull by cluster %d has the step %d".formatted(label, step));
        }
        tables[rank][at] = pack(label, step, 1 + in.getBelow(PAYERS, (1 << PAYERS_BITS) - 1));
      }
      for (int rank = count; rank < MOST; rank++) {
        tables[rank][at] = NONE;
      }
    }
    in.expectEnd();
  }
}
