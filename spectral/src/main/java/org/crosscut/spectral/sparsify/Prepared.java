package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Refusal;
import org.crosscut.graph.Team;

/** A share with its resistances. It never changes, so a later attempt can sample it again. */
public final class Prepared {
  private static final int MAX_REPAIRS = 30;

  /** From this repair on, all rates double each time, which ends with every edge kept. */
  private static final int PATIENT_REPAIRS = 8;

  private static final int PROBE_STEPS = 24;

  /** A vertex is blamed if it has this many times the mean of a witness's energy. */
  private static final double BLAME = 20;

  private static final float LOCAL_RAISE = 2f;
  private static final float GLOBAL_RAISE = 1.15f;

  private final Graph share;
  private final int[] ghostStarts;
  private final Resistances resistances;
  private final Rates rates;
  private final long seed;

  Prepared(Graph share, int[] ghostStarts, Resistances resistances, Rates rates, long seed) {
    this.share = share;
    this.ghostStarts = ghostStarts;
    this.resistances = resistances;
    this.rates = rates;
    this.seed = seed;
  }

  /** The same, for a new team in which every rank holds the part that it held. Collective. */
  public Prepared on(Team team) {
    return new Prepared(share.on(team), ghostStarts, resistances, rates, seed);
  }

  /**
   * The resistance class of each owned vertex, for the peers that pay it. Those of ghosts mean
   * nothing.
   *
   * @param payingBanks by owned vertex, how many peers have it as a ghost
   */
  public byte[] classes(byte[] payingBanks) {
    byte[] classes = new byte[share.owned()];
    Sweep.rows(
        share,
        v ->
            classes[v] =
                CrossBankBound.classOf(
                    resistances.local()[v], resistances.toBulk()[v], payingBanks[v]));
    return classes;
  }

  /**
   * Samples, measures, and repairs until the measured error is within the limit. Collective.
   *
   * @param ghostClasses by owned vertex, the class that a ghost's bank sent, or {@link
   *     Sparsifier#NO_CLASS}; the entries of own accounts are ignored
   * @throws Refusal on every rank, if no repair brings the error within the limit
   */
  public Sample sample(byte[] ghostClasses) {
    CrossBankBound bound = CrossBankBound.of(share, ghostStarts, resistances, ghostClasses, rates);
    float[] ground = new float[share.owned()];
    Sweep.rows(share, v -> ground[v] = 1 / bound.vouched()[v]);
    float[] caution = new float[share.slots()];
    Arrays.fill(caution, 1);
    Draw draw = new Draw(share, ghostStarts[0], resistances, bound, rates, caution);
    for (int repairs = 0; repairs <= MAX_REPAIRS; repairs++) {
      draw.sample(seed);
      DegreeFit.fitAndRoundInPlace(share, draw.kept(), draw.mobility(), ground);
      ErrorProbe probe =
          new ErrorProbe(
              share, draw.kept(), resistances.degree(), ground, Hashing.mix(seed, -1, repairs));
      for (int step = 0; step < PROBE_STEPS; step++) {
        probe.step();
      }
      if (probe.error() <= rates.limit()) {
        return new Sample(keptEdges(draw.kept()), probe.error(), draw.boundedEdges(), repairs);
      }
      raiseInPlace(caution, probe, repairs);
    }
    throw new Refusal("a bank could not bring its measured error within epsilon");
  }

  /** Raises the rates where the witnesses are, or everywhere if they are spread out. */
  private void raiseInPlace(float[] caution, ErrorProbe probe, int repairs) {
    double threshold = BLAME / share.partition().total();
    float everywhere = repairs < PATIENT_REPAIRS ? 1 : 2;
    for (int side = 0; side < ErrorProbe.SIDES; side++) {
      if (probe.error(side) <= rates.limit()) {
        continue;
      }
      float[] energy = probe.energy(side);
      double blamed = 0;
      for (int v = 0; v < energy.length; v++) {
        if (energy[v] > threshold) {
          caution[v] *= LOCAL_RAISE;
          blamed += energy[v];
        }
      }
      if (Collectives.sum(share.team(), blamed) < 0.3) {
        everywhere = Math.max(everywhere, GLOBAL_RAISE);
      }
    }
    float factor = everywhere;
    Sweep.rows(share, v -> caution[v] *= factor);
    share.refresh(caution, 1);
  }

  private EdgeList keptEdges(float[] kept) {
    EdgeList edges = new EdgeList(share.entries() / 5);
    for (int v = 0; v < share.owned(); v++) {
      for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
        if (kept[e] > 0 && share.globalId(v) < share.globalId(share.target()[e])) {
          edges.add(share.globalId(v), share.globalId(share.target()[e]), kept[e]);
        }
      }
    }
    return edges;
  }
}
