package org.crosscut.site.team;

/**
 * How a seat's program, or a whole team, has ended.
 *
 * @param reason for all but {@code DONE}. Other sites see it, so it names no account or amount.
 * @param balance for {@code DONE}, the seat's {@link org.crosscut.net.mesh.MeshWires#balance}
 * @param outgrownBytes if the rank was refused for memory, a room that is too small for it
 * @param expectedBytes what it then expected to need, or 0
 */
public record Ending(
    Kind kind, String reason, long balance, long outgrownBytes, long expectedBytes) {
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
    return new Ending(Kind.DONE, "", balance, 0, 0);
  }

  public static Ending of(Kind kind, String reason) {
    return new Ending(kind, reason, 0, 0, 0);
  }

  public static Ending outgrown(String reason, long roomBytes, long expectedBytes) {
    return new Ending(Kind.REFUSED, reason, 0, Math.max(1, roomBytes), expectedBytes);
  }
}
