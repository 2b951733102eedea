package org.crosscut.base;

/**
 * A range of levels. A level names all that nodes store and say, so that a release can work beside
 * the one before it.
 *
 * <p>To change a format or a message, add a constant here, unless this release has one already, and
 * have {@code levels.txt} offer it and all that the release before can be at. Readers take both
 * forms at once, and stored ones for good. A writer keeps the old form until the level is reached:
 * the site's for what it stores or says inside ({@code voter.level().allows(…)}), and the round's
 * for what crosses a link ({@code spec.level()}). Only a field of JSON that is sent, never stored,
 * and safe to overlook needs no level.
 */
public record Levels(int oldest, int newest) {
  /** All that release 0.5 began with. Earlier releases had no levels. */
  public static final int FIRST = 1;

  /** The entries, files and messages of release 0.6, and the stricter rules that apply to them. */
  public static final int GUARDS = 3;

  /** The entries, files and messages of release 0.7. */
  public static final int FOURTH = 4;

  /** Those that this build can write. */
  public static final Levels OFFERED = parse(Release.read("levels.txt"));

  public Levels {
    if (oldest < FIRST || newest < oldest) {
      throw new IllegalArgumentException("no levels lie from " + oldest + " to " + newest);
    }
  }

  private static Levels parse(String range) {
    String[] ends = range.split("-", 2);
    return new Levels(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
  }

  public boolean has(int level) {
    return level >= oldest && level <= newest;
  }

  public boolean overlaps(Levels other) {
    return has(other.oldest) || other.has(oldest);
  }

  @Override
  public String toString() {
    return oldest == newest ? "level " + oldest : "levels " + oldest + " to " + newest;
  }
}
