package org.crosscut.site.node;

import java.util.List;
import org.crosscut.base.Troubles;
import org.crosscut.net.mesh.Seat;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Legacy;
import org.crosscut.site.team.Standing;
import org.jspecify.annotations.Nullable;

/**
 * What a leader wants of a node's {@link Worker}, as JSON. It repeats them, so none can be missed.
 *
 * @param tenure differs each time that a node begins to lead
 * @param term the leader's
 * @param serial grows within a term, so that a call that was held up changes nothing
 * @param over the newest round that has ended, whose work need not be kept
 * @param down the site's nodes that do not answer
 * @param chosen whether a voter is the one that will compute on its machine
 * @param members all the site's nodes, unless this one has had the same list before
 * @param samePlan whether the node is to go on with the plan that it has, even an earlier leader's
 * @param plan the team that is to run, if any
 * @param sending for the timeline: whether the site has messages queued for others
 */
record Orders(
    long tenure,
    long term,
    long serial,
    long over,
    List<String> down,
    boolean chosen,
    @Nullable List<Member> members,
    boolean samePlan,
    @Nullable Plan plan,
    boolean sending) {
  static final String METHOD = "site.orders";

  /**
   * A team and its seats.
   *
   * @param team the name of its first desk
   * @param desk the {@link TeamDesk} that serves it now
   * @param since the oldest attempt whose messages were not void when it began
   * @param version of the leader's state, which has the round's cut and the previous clustering
   * @param build that of all its nodes. One that has come back with another takes no seat.
   * @param hasSpeaker whether rank 0 is a speaker, and the others are ranges
   */
  record Plan(
      String team,
      String desk,
      int since,
      RoundSpec spec,
      long version,
      String build,
      int ranks,
      boolean hasSpeaker,
      List<Seat> seats) {
    Plan withSeats(List<Seat> others) {
      return new Plan(team, desk, since, spec, version, build, ranks, hasSpeaker, others);
    }
  }

  /**
   * The reply.
   *
   * @param process differs each time that the node starts, or forgets all its orders
   * @param roomBytes the heap that it can give to ranks
   * @param cores that a rank could use
   * @param prepared whether it has been chosen before, by any leader, and so is ready to compute
   * @param behind whether it has yet to catch up, has a bad disk, or cannot call this leader
   * @param slowness by its last large round
   * @param round the last in which it heard of a team, so that a new leader can keep its size
   * @param ranks of that team
   * @param team the one that {@code seats} are in
   * @param since of that team
   * @param sound the seats that a new leader could go on with
   * @param troubles of a worker, which serves no status; absent from release 0.5
   * @param badDisk whether that is why it is behind; likewise
   * @param diskBytes what a round's temporary files could take; absent from release 0.6
   */
  record Answer(
      long process,
      String build,
      long roomBytes,
      int cores,
      boolean prepared,
      boolean behind,
      long slowness,
      long round,
      int ranks,
      String team,
      int since,
      List<Standing> seats,
      List<Seat> sound,
      @Nullable List<Troubles.Trouble> troubles,
      @Nullable Boolean badDisk,
      @Nullable Long diskBytes) {
    List<Legacy.Piece> pieces() {
      return seats.stream()
          .flatMap(standing ->
              sound.stream()
                  .filter(seat -> seat.id() == standing.seat())
                  .map(seat -> new Legacy.Piece(team, ranks, seat, standing.headway().taken())))
          .toList();
    }
  }
}
