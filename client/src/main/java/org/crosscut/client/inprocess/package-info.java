/**
 * A whole round in one process. {@link org.crosscut.client.inprocess.InProcessRound} runs the real
 * bank and hub code as threads, and a {@link org.crosscut.client.inprocess.Switchboard} carries and
 * counts their messages. Tests use them, and so does the {@link
 * org.crosscut.client.inprocess.Rehearsal} that warms a node's JVM.
 */
package org.crosscut.client.inprocess;
