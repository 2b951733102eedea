package org.crosscut.spectral.rings;

/**
 * A ring candidate as the sparsifier shows it.
 *
 * @param members global ids, ascending
 * @param inside the weight of the heavy edges between members
 * @param acrossBanks the part of that weight which goes from bank to bank
 * @param links the effective number of those edges, (sum of w)^2 / (sum of w^2): near 1 when one
 *     carries everything, and their true number when all are alike
 */
@SuppressWarnings("ArrayRecordComponent")
public record Group(
    int[] members, double volume, double inside, double acrossBanks, double links) {}
