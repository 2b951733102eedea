package org.crosscut.bank.round.names;

import java.util.Arrays;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * Joins a share's private numbering to the one agreed with the peers. Every rank has a part of it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. Every vertex of the share has one. So has an account that is only paid by other
 * banks, although the share lacks it. Arrays "by seat" are tables of {@link #seats}, and those "as
 * paid" are tables of {@link #paid}. Methods that turn one kind into another are collective.
 */
public final class RowMap {
  private final Graph graph;
  private final CodedRoster roster;
  private final Pieces seats;
  private final Pieces paid;
  private final int[] seatOfVertex;
  private final int[] rowsAsPaid;

  // Planned at their first use, since the first pairs can leave without them.
  private @Nullable Remote vertexSeats;
  private @Nullable Remote paidRows;

  /** {@code seatOfVertex} is by owned vertex. */
  public RowMap(Graph graph, RowOrder order, Pieces seats, int[] seatOfVertex) {
    this.graph = graph;
    this.roster = order.roster();
    this.seats = seats;
    this.paid = order.paid();
    this.seatOfVertex = seatOfVertex;
    this.rowsAsPaid = order.paidRows();
  }

  public Graph graph() {
    return graph;
  }

  public Team team() {
    return graph.team();
  }

  public CodedRoster roster() {
    return roster;
  }

  /** The rows, and the ghosts at each peer. */
  public Pieces seats() {
    return seats;
  }

  /** Each peer's list of ghosts at this bank. */
  public Pieces paid() {
    return paid;
  }

  /** By owned vertex. */
  public int[] seatOfVertex() {
    return seatOfVertex;
  }

  /** By owned vertex. */
  public int[] toVertices(int[] bySeat) {
    return vertexSeats().fetch(bySeat);
  }

  /** By slot. */
  public int[] toSlots(int[] bySeat) {
    return withHalo(toVertices(bySeat));
  }

  /** By slot, the values that are given by owned vertex. */
  public int[] withHalo(int[] byVertex) {
    int[] bySlot = Arrays.copyOf(byVertex, graph.slots());
    graph.refresh(bySlot);
    return bySlot;
  }

  /** Overwrites the seats that have a vertex, and returns the table. */
  public int[] fromVertices(int[] byVertex, int[] bySeat) {
    vertexSeats().storeInto(bySeat, byVertex);
    return bySeat;
  }

  /** As paid, the values of the rows. */
  public int[] toPaid(int[] bySeat) {
    return paidRows().fetch(bySeat);
  }

  /** Adds to each row what its payers give it. */
  public void addFromPaid(int[] asPaid, int[] bySeat) {
    paidRows().combineInto(bySeat, asPaid, Integer::sum);
  }

  private Remote vertexSeats() {
    if (vertexSeats == null) vertexSeats = seats.at(seatOfVertex);
    return vertexSeats;
  }

  private Remote paidRows() {
    if (paidRows == null) paidRows = seats.at(rowsAsPaid);
    return paidRows;
  }
}
