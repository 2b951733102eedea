/**
 * A whole round in one process, for tests and profiling. {@link
 * org.crosscut.client.inprocess.InProcessRound} runs the real bank and hub code as threads, and a
 * {@link org.crosscut.client.inprocess.Switchboard} carries and counts their messages.
 */
package org.crosscut.client.inprocess;
