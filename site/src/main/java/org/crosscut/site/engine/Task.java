package org.crosscut.site.engine;

import org.crosscut.protocol.RoundSpec;

/**
 * Which rank an engine is to run.
 *
 * @param title names it in the log
 * @param epoch runs of one rank in one epoch share what their computation keeps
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
    long roomBytes,
    boolean standsIn) {}
