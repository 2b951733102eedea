package org.crosscut.protocol.control;

import java.util.Map;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.members.Stance;
import org.jspecify.annotations.Nullable;

/**
 * What a bank has.
 *
 * @param sequence orders the reports of one tenure
 * @param unrivalled as {@link Effects#isUnrivalled}, when it was sent
 * @param fence as the bank has logged it
 * @param hubVersion of the newest directive that the tenure has heard in the epoch
 * @param attempt the newest that the bank has joined
 * @param accounts how many accounts, its own and its payees, the bank knows at the cut
 * @param vertices how many of its own accounts have proved to be vertices of the round counted
 * @param cut once prepared; its amount is rounded
 * @param latest the round of the newest clustering in its log
 * @param served the attempt that made the newest clustering that all its live voters serve
 * @param servedFinished whether that clustering's times and bytes have been appended
 * @param silentMillis for each bank that it cannot hear, for how long
 * @param deafMillis for how long it has had nothing from the hub
 * @param wantedBytes what it has sent in the round, and what it has queued
 * @param allowance the one that it goes by
 * @param count of the round's bytes; between steps of the round, only the bank's own total
 * @param doubted as {@link BankState#doubted}
 * @param keys as {@link BankState#keys}
 * @param echo the stamp of the newest directive
 * @param standby absent if the bank knows of only one hub
 * @param idle present while {@link Effects#isIdle}; it only informs an {@link Outlook}
 */
public record Report(
    long tenure,
    long sequence,
    boolean unrivalled,
    Fence fence,
    long hubVersion,
    AttemptId attempt,
    Standing standing,
    long accounts,
    long vertices,
    Manifest.@Nullable Cut cut,
    long latest,
    AttemptId served,
    boolean servedFinished,
    Map<Integer, Long> silentMillis,
    long deafMillis,
    long wantedBytes,
    long allowance,
    Tally.@Nullable Count count,
    long doubted,
    Stance stance,
    @Nullable Map<Long, String> keys,
    @Nullable Long echo,
    @Nullable Standby standby,
    @Nullable Boolean idle)
    implements Signal {
  /**
   * What the bank hears of the hub that stands by.
   *
   * @param latest the round of the clustering that it holds
   * @param level its site's, or 0 if this leader has never heard it
   */
  public record Standby(boolean lost, long latest, int level) {}

  Held held() {
    return new Held(latest, served.round() == latest && servedFinished);
  }

  /** Tells it from the other reports of the last seconds, whichever tenure's they are. */
  int stamp() {
    return (int) (tenure * 1_000_003 + sequence);
  }
}
