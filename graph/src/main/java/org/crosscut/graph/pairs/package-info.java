/**
 * A graph whose pairs are on disk, and are read in passes.
 *
 * <p>{@link org.crosscut.graph.pairs.Tiles} cut the vertices into stretches, and deal those to
 * threads, and by districts to ranks. A {@code Relay} carries their parts of {@link
 * org.crosscut.graph.pairs.Shared} arrays. A {@link org.crosscut.graph.pairs.PairsBuilder} collects
 * each tile's pairs in {@code Lane}s, which a {@code LaneSorter} sorts by {@code Cells} and a
 * {@link org.crosscut.graph.pairs.TileWriter} packs into {@code Pages}. The result is {@link
 * org.crosscut.graph.pairs.Pairs}, whose passes read a {@link org.crosscut.graph.pairs.Tile} in
 * chunks, or as {@link org.crosscut.graph.pairs.TileRows}. See journal/pairs-on-disk.md.
 */
package org.crosscut.graph.pairs;
