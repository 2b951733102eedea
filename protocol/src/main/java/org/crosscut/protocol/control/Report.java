package org.crosscut.protocol.control;

import java.util.Map;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * What a bank has.
 *
 * @param sequence orders the reports of one tenure
 * @param attempt the newest that the bank has joined
 * @param accounts how many accounts, its own and its payees, the bank knows at the cut
 * @param cut once prepared; its amount is rounded
 * @param served the attempt that made the newest clustering that all its live voters serve
 * @param servedFinished whether that clustering's times and bytes have been appended
 * @param silentMillis for each bank that it cannot hear, for how long
 * @param count of the round's bytes; between steps of the round, only the sessions that have grown
 */
public record Report(
    long tenure,
    long sequence,
    AttemptId attempt,
    Standing standing,
    long accounts,
    Manifest.@Nullable Cut cut,
    AttemptId served,
    boolean servedFinished,
    Map<Integer, Long> silentMillis,
    Tally.@Nullable Count count)
    implements Signal {}
