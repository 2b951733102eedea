/**
 * Benchmarks of a local cluster of real processes, through the interfaces that users call: {@link
 * org.crosscut.lab.bench.RoundBench} for the nightly round, {@link
 * org.crosscut.lab.bench.StreamBench} for live ingest and look-ups during rounds, {@link
 * org.crosscut.lab.bench.TraceBench} for traces, {@link org.crosscut.lab.bench.FaultBench} for what
 * a fault costs, and {@link org.crosscut.lab.bench.BulkBench} for loading a file. {@link
 * org.crosscut.lab.bench.NameBench} times the table of names alone, and {@link
 * org.crosscut.lab.bench.HubBench} the hub, at sizes that no test cluster reaches.
 */
package org.crosscut.lab.bench;
