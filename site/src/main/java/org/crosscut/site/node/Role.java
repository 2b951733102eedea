package org.crosscut.site.node;

import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.net.raft.Machine;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.SiteState;

/**
 * What makes a voter a bank's or the hub's.
 *
 * @param <S> the replicated state for rounds
 * @param <E> its events
 * @param <R> what the site's computation yields
 */
public interface Role<S extends SiteState, E, R> extends Machine {
  RoundState<S> rounds();

  /** The log entry that {@link #apply} turns back into the event. */
  byte[] entry(E event);

  /** The logic of a new leader, with whatever effects only its kind of site has. */
  Decider<S> decider(Tenure<S, E, R> tenure, FileStore files, long nowMillis);

  /** How many workers would help on a graph of this many accounts. */
  int usefulWorkers(long accounts);

  /** About the heap that all workers together need for a graph of this many accounts. */
  long heapBytes(long accounts);

  /** How a result travels to the leader: as this record's JSON. */
  Class<R> resultType();

  /** Rank 0's part of an attempt, up to storing its files. It may run at a follower. */
  R lead(Voter<S, E, R> voter, RoundSpec spec, Team team, Courier courier, Progress progress);
}
