/**
 * Breaks a local cluster. The {@code Nemesis} carries out a {@code Blow}, undoes it and waits for
 * the site to recover; {@code Disks} does its work on files. A {@code Schedule} draws overlapping
 * blows, and a {@code Sweep} aims single ones at every moment of a round, or a {@code StageSweep}
 * in every stage. All take their timing from a {@code RoundWatch}.
 */
package org.crosscut.lab.faults.nemesis;
