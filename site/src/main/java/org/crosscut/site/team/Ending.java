package org.crosscut.site.team;

/**
 * How a seat's program, or a whole team, has ended.
 *
 * @param reason for all but {@code DONE}. Other sites see it, so it names no account or amount.
 * @param balance for {@code DONE}, the seat's {@link org.crosscut.net.mesh.MeshWires#balance}
 */
public record Ending(Kind kind, String reason, long balance) {
  /** What can be done next. */
  public enum Kind {
    DONE,
    /** No team can keep the promises. */
    REFUSED,
    /** The team cannot go on, but a new one may succeed. */
    ABORTED,
    /** This node has failed the program, as with a bad disk. Another may do better. */
    FAILED
  }

  public static Ending done(long balance) {
    return new Ending(Kind.DONE, "", balance);
  }

  public static Ending of(Kind kind, String reason) {
    return new Ending(kind, reason, 0);
  }
}
