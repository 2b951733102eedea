package org.crosscut.site.http;

import java.util.Optional;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.site.node.Voter;

/** Tells who the members are at this site, and reports it if another site lists others. */
public final class MembersRoute {
  private MembersRoute() {}

  static void add(Api api, Voter<?, ?, ?> voter) {
    voter.node().troubles().watch("banks", () -> discord(voter));
    voter.node().troubles().watch("banks", () -> impasse(voter));
    api.get(
        "/v1/members",
        Api.ANY_TOKEN,
        request -> {
          if (voter.served().isEmpty()) throw new CatchingUp();
          voter.tryToCatchUp();
          Api.json(request, list(voter));
        });
  }

  public static MemberList list(Voter<?, ?, ?> voter) {
    return MemberList.of(voter.state(), voter.node().config(), agenda(voter));
  }

  public static Agenda agenda(Voter<?, ?, ?> voter) {
    return voter.bulletin().map(told -> told.health().agenda()).orElse(Agenda.NONE);
  }

  /** Says why a change of the members waits for an operator, if one does. */
  public static Optional<String> impasse(Voter<?, ?, ?> voter) {
    return Optional.ofNullable(agenda(voter).impasse());
  }

  /** Says which sites list other members than this one, if any do. */
  public static Optional<String> discord(Voter<?, ?, ?> voter) {
    return voter.bulletin().stream()
        .flatMap(told -> told.health().disagreeing().stream())
        .map(voter.node().consortium()::nameOf)
        .reduce((first, second) -> first + ", " + second)
        .map(sites -> sites + " lists other banks than this node, or in another order");
  }
}
