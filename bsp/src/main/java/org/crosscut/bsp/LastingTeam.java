package org.crosscut.bsp;

/**
 * Stands for the team of whichever attempt is running, so that a graph built in one attempt can
 * work in the next. The caller must check that the ranks are still the ones that built it.
 */
public final class LastingTeam implements Team {
  private Team current = Team.SOLO;

  /** Called between attempts, when no thread is using the last team. */
  public void renew(Team team) {
    current = team;
  }

  @Override
  public int rank() {
    return current.rank();
  }

  @Override
  public int size() {
    return current.size();
  }

  @Override
  public long id() {
    return current.id();
  }

  @Override
  public byte[][] exchange(byte[][] toEachRank, long[] sums) {
    return current.exchange(toEachRank, sums);
  }

  @Override
  public byte[][] exchange(byte[][] toEachRank) {
    return current.exchange(toEachRank);
  }

  @Override
  public void send(int rank, byte[] message) {
    current.send(rank, message);
  }

  @Override
  public byte[] receive(int rank) {
    return current.receive(rank);
  }
}
