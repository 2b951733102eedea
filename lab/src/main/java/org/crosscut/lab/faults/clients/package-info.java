/**
 * The fault test's clients, which know a cluster only by its {@code cluster.json}. The {@code
 * Recorder} runs a {@code Feed} for each bank, a {@code Reader} for each node and one {@code
 * RoundDriver}. All call through a {@code Caller}, which logs what the {@code Wire} carried. {@code
 * LinkCount} adds the bytes of each round.
 */
package org.crosscut.lab.faults.clients;
