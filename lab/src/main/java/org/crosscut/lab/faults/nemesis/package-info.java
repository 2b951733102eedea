/**
 * Breaks a local cluster, the {@code Testbed}. The {@code Nemesis} carries out a {@code Blow},
 * undoes it and waits for the site to recover. {@code Aim} picks the victims, {@code Harm} does the
 * damage, and {@code Disks} the part of it that is to files. A {@code Schedule} draws overlapping
 * blows, and a {@code Sweep} aims single ones at every moment of a round, or a {@code StageSweep}
 * in every stage. All take their timing from a {@code RoundWatch}.
 */
package org.crosscut.lab.faults.nemesis;
