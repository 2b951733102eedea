/**
 * Faults of a node's machine: a disk that hangs, fails or fills, and a clock that jumps. They are
 * put into the JDK under the node, so the product has no switch for them and cannot tell.
 *
 * <p>A test sets them through {@link org.crosscut.lab.faults.host.HostFaults}. In each node, {@code
 * FaultAgent} makes the JDK's calls pass through {@code Hooks}.
 */
package org.crosscut.lab.faults.host;
