/**
 * The fault test on real processes. Its three parts meet only in the history, so each works without
 * the others: {@code clients} use a cluster and write down what happened, {@code nemesis} breaks a
 * local cluster, and {@code check} judges the history. {@link org.crosscut.lab.faults.FaultRun}
 * puts them together.
 */
package org.crosscut.lab.faults;
