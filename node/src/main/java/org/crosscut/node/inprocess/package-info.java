/**
 * A whole round in one process. {@link org.crosscut.node.inprocess.InProcessRound} runs the real
 * bank and hub code as threads, and a {@link org.crosscut.node.inprocess.Switchboard} carries and
 * counts their messages. {@code LocalVoters} stand in for each bank's. Tests use them, and so does
 * the {@link org.crosscut.node.inprocess.Rehearsal} that warms a node's JVM.
 */
package org.crosscut.node.inprocess;
