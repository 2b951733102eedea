package org.crosscut.spectral.search;

/**
 * What a {@link Search} looks for.
 *
 * @param k the most clusters
 * @param noiseRetention what the best halves of a random graph with such votes would keep
 * @param pieces whether it must cut through communities; size then counts far more than retention
 */
public record Goal(int k, double noiseRetention, boolean pieces) {}
