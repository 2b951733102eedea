package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Tiles;

/**
 * A layout in the heap, for one cut or pin. A pair is <em>loose</em> if one of its ends has no
 * vertex in it.
 */
public final class Places {
  /** The layout has no room for this cut's newcomers. Every range finds that alike. */
  public static final class Outgrown extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Outgrown() {
      super("the bank has outgrown its layout", null, false, false);
    }
  }

  private final ShareSource source;
  private final int[] vertexOfId;
  private final long mostLoose;
  private Plan plan;
  private byte[] ghostBank;

  Places(ShareSource source, Plan plan, int[] vertexOfId, byte[] ghostBank, long mostLoose) {
    this.source = source;
    this.plan = plan;
    this.vertexOfId = vertexOfId;
    this.ghostBank = ghostBank;
    this.mostLoose = mostLoose;
  }

  /** It is -1 for an account with none. */
  public int[] vertexOfId() {
    return vertexOfId;
  }

  public Tiles tiles(Team ranges) {
    return plan.tiles(ranges);
  }

  Plan plan() {
    return plan;
  }

  byte[] ghostBank() {
    return ghostBank;
  }

  /** The most loose pairs with a positive sum that it takes. */
  public long mostLoose() {
    return mostLoose;
  }

  /**
   * Gives vertices to the {@link Newcomers}, once. The tiles then stay as they are, and more of
   * ghosts may follow them. A pair that pays a stranger remains loose.
   *
   * @param loose all loose pairs with a positive sum, by id, in any order
   * @param known by id, its holder, or {@link ShareSource#NOBODY} if the source must be asked
   * @return the part of the layout's room that they take
   * @throws Outgrown if there are too many
   */
  public double admit(List<EdgeList> loose, IntUnaryOperator known) {
    long count = loose.stream().mapToLong(EdgeList::size).sum();
    if (count == 0) return 0;
    if (count > mostLoose) throw new Outgrown();
    Newcomers newcomers = new Newcomers(source, plan, vertexOfId, loose, known);
    double ofSpares = newcomers.placeOwn();
    Newcomers.Ghosts ghosts = newcomers.placeGhosts();
    int before = ghostBank.length;
    plan = ghosts.plan();
    ghostBank = Arrays.copyOf(ghostBank, before + ghosts.banks().length);
    System.arraycopy(ghosts.banks(), 0, ghostBank, before, ghosts.banks().length);
    return Math.max(ofSpares, (double) count / mostLoose);
  }
}
