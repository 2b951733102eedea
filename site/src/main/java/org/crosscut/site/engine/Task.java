package org.crosscut.site.engine;

import java.util.List;
import org.crosscut.protocol.RoundSpec;

/**
 * Which rank an engine is to run.
 *
 * @param title names it in the log
 * @param epoch runs of one rank in one epoch share what their computation keeps
 * @param cohort the ranks that still have a seat
 * @param standsIn whether it runs again what another node has begun, and so may use nothing kept
 */
record Task(
    String title,
    RoundSpec spec,
    Part part,
    long epoch,
    long team,
    int rank,
    int ranks,
    List<Integer> cohort,
    long roomBytes,
    boolean standsIn) {}
