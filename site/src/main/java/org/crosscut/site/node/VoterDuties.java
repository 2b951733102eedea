package org.crosscut.site.node;

/** What a voter's {@link Worker} must allow for. */
record VoterDuties(Voter<?, ?, ?> voter) implements Worker.Duties {

  @Override
  public boolean behind() {
    return !voter.log().caughtUp() || hasBadDisk();
  }

  @Override
  public boolean hasBadDisk() {
    return voter.log().diskTrouble().isPresent();
  }

  @Override
  public void prepare(Orders.Plan plan) {

    if (voter.state().version() < plan.version()) voter.log().awaitCurrent();
  }
}
