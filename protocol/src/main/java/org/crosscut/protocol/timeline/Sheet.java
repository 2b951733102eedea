package org.crosscut.protocol.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One site's time in one round, from its first reading on. Its size follows the stages and the
 * machines, not the round's length.
 *
 * @param machines the nodes that were measured, whether they computed or not
 * @param uploads at the hub, by bank
 * @param settled whether the site's work had ended
 */
public record Sheet(
    int machines,
    int cores,
    Usage usage,
    List<Stage> stages,
    Map<Integer, Upload> uploads,
    boolean settled) {
  private static final int MOST_NAME_CHARS = 64;

  /**
   * One stage, over all attempts.
   *
   * @param spells when any machine was in it
   * @param ends when each machine that finished it did
   * @param last the node that left it last
   * @param finished whether that one finished it
   * @param runs the most times that one machine began it
   * @param breaks the machines at which it broke off
   * @param cpuMillis of the engines that were in it, whatever else they did meanwhile
   * @param usage of all the site's machines, during the spells
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Stage(
      String name,
      List<Spell> spells,
      List<Long> ends,
      String last,
      boolean finished,
      int runs,
      int breaks,
      long cpuMillis,
      Usage usage) {
    public Stage {
      if (spells.isEmpty()) throw new IllegalArgumentException("a stage needs a spell");
      name = plain(name);
      last = plain(last);
    }

    public long beganMillis() {
      return spells.getFirst().from();
    }

    public long endedMillis() {
      return spells.getLast().to();
    }

    public long busyMillis() {
      return spells.stream().mapToLong(spell -> spell.to() - spell.from()).sum();
    }

    /** As far as it had got by then. Its costs stay whole. */
    public Optional<Stage> until(long millis) {
      List<Spell> before =
          spells.stream()
              .filter(spell -> spell.from() < millis)
              .map(spell -> new Spell(spell.from(), Math.min(spell.to(), millis)))
              .toList();
      if (before.isEmpty()) return Optional.empty();
      List<Long> inTime = ends.stream().filter(end -> end <= millis).toList();
      boolean over = finished && endedMillis() <= millis;
      return Optional.of(
          new Stage(name, before, inTime, last, over, runs, breaks, cpuMillis, usage));
    }

    Stage shifted(long millis) {
      return new Stage(
          name,
          spells.stream().map(spell -> spell.shifted(millis)).toList(),
          ends.stream().map(end -> end + millis).toList(),
          last,
          finished,
          runs,
          breaks,
          cpuMillis,
          usage);
    }
  }

  /**
   * What came from one bank.
   *
   * @param bytesPerSecond the best that lasted, or 0 if none did
   */
  public record Upload(long bytes, long bytesPerSecond) {
    /** Half of the 200 Mbit/s that a link should have. */
    private static final long LEAST_BYTES_A_SECOND = 12_500_000;

    /** A shorter one hardly holds its round up, and may only have been made slowly. */
    private static final int LEAST_SLOW_SECONDS = 10;

    public static boolean isSlow(long bytesPerSecond) {
      return bytesPerSecond < LEAST_BYTES_A_SECOND;
    }

    public boolean wasSlow() {
      return bytesPerSecond > 0
          && isSlow(bytesPerSecond)
          && bytes > LEAST_SLOW_SECONDS * bytesPerSecond;
    }
  }

  public Sheet shifted(long millis) {
    List<Stage> moved = stages.stream().map(stage -> stage.shifted(millis)).toList();
    return new Sheet(machines, cores, usage, moved, uploads, settled);
  }

  /** Another site's words end up on terminals. */
  public static String plain(String text) {
    return text.substring(0, Math.min(text.length(), MOST_NAME_CHARS))
        .replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
  }
}
