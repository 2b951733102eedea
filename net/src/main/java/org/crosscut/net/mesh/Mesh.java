package org.crosscut.net.mesh;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.net.rpc.Rpc;

/**
 * Forms teams out of the nodes of a site. Make one for each {@link Rpc}, as soon as it listens.
 *
 * <pre>
 * post mesh.step    tag: the team   body: one rank's message in its next exchange
 * post mesh.leave   tag: the team   body: empty; no more steps follow
 * call mesh.abort   team:string reason:string
 * </pre>
 */
public final class Mesh {
  static final String STEP = "mesh.step";
  static final String LEAVE = "mesh.leave";
  static final String ABORT = "mesh.abort";

  /** Ended teams are remembered so that their late messages are dropped, not kept. */
  private static final int REMEMBERED_TEAMS = 32;

  private final Rpc rpc;
  private final SequencedMap<String, Mailbox> mailboxes = new LinkedHashMap<>();

  public Mesh(Rpc rpc) {
    this.rpc = rpc;
    rpc.handlePosts(STEP, (from, team, body) -> mailbox(team).deliver(from, body));
    rpc.handlePosts(LEAVE, (from, team, _) -> mailbox(team).depart(from));
    rpc.handle(
        ABORT,
        (_, body) -> {
          ByteReader reader = new ByteReader(body);
          mailbox(reader.readString()).end(reader.readString());
          return new byte[0];
        });
  }

  /** Opens connections in the background, so that a later team does not wait for handshakes. */
  public void warm(Collection<String> nodes) {
    for (String node : nodes) {
      if (!node.equals(rpc.self())) rpc.giveBack(rpc.lease(node));
    }
  }

  /**
   * Joins a team without waiting for its other members.
   *
   * @param teamId the same at every member, and never used before
   * @param nodes the members in rank order, this node among them
   */
  public MeshTeam join(String teamId, List<String> nodes) {
    if (!nodes.contains(rpc.self())) {
      throw new IllegalArgumentException(rpc.self() + " is not among " + nodes);
    }
    Mailbox mailbox = mailbox(teamId);
    if (!mailbox.claim()) throw new Aborted(rpc.self() + " has already joined team " + teamId);
    return new MeshTeam(rpc, teamId, nodes, mailbox);
  }

  private synchronized Mailbox mailbox(String teamId) {
    if (!mailboxes.containsKey(teamId) && mailboxes.size() >= REMEMBERED_TEAMS) {
      mailboxes.values().stream()
          .filter(mailbox -> !mailbox.inUse())
          .findFirst()
          .ifPresent(mailboxes.values()::remove);
    }
    return mailboxes.computeIfAbsent(teamId, _ -> new Mailbox());
  }
}
