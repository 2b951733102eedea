package org.crosscut.bank.round;

import java.io.*;
import java.nio.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import org.crosscut.bank.round.build.*;
import org.crosscut.bank.round.upload.*;
import org.crosscut.base.*;
import org.crosscut.bsp.*;
import org.crosscut.graph.pairs.*;
import org.crosscut.lab.divided.Layout;
import org.crosscut.protocol.*;
import org.crosscut.protocol.wire.*;

/** Prototype: writes a real share's layout, and what its peers answered. */
public final class ShareDump {
  /** Ranges end between blocks, and a tile of ghosts goes with its median payer. */
  static double[] along(Pairs pairs, int[] blockStarts) {
    Tiles tiles = pairs.tiles();
    double[] along = new double[tiles.count()];
    int ownTiles = tiles.tileOf(pairs.own());
    for (int first = 0, end = 1; first < ownTiles; end++) {
      if (end < ownTiles && Arrays.binarySearch(blockStarts, tiles.from(end)) < 0) continue;
      Arrays.fill(along, first, end, (tiles.from(first) + (double) tiles.from(end)) / 2 / pairs.own());
      first = end;
    }
    for (int index = ownTiles; index < along.length; index++) {
      try (Tile tile = pairs.open(index)) {
        IntStream.Builder payers = IntStream.builder();
        while (tile.next()) for (int i = 0; i < tile.size(); i++) payers.add(tile.far[i]);
        int[] sorted = payers.build().sorted().toArray();
        along[index] = Math.max(index == ownTiles ? 0 : along[index - 1], along[tiles.tileOf(sorted[sorted.length / 2])]);
      }
    }
    return along;
  }

  public static void write(BankRound round, Courier courier, Brief brief, Voters voters, Progress clock, Path dir) throws IOException {
    try (Opening opening = new Opening(round, Team.SOLO, courier, brief, voters, clock); BuiltShare built = opening.build()) {
      Post post = opening.align();
      post.map().takeIdsBack();
      var map = post.map();
      Pairs pairs = built.share().pairs();
      var peers = PeerTape.of(built.share().ghostBank(), post);
      Tiles tiles = pairs.tiles();
      int[] vertexOfId = IntStream.range(0, map.ledgerIds()).map(id -> map.seatOfId(id) < 0 ? -1 : map.vertexOf(map.seatOfId(id))).toArray();
      Layout layout = new Layout(pairs.own(), IntStream.rangeClosed(0, tiles.count()).map(tiles::from).toArray(), map.blockStarts(), vertexOfId,
          IntStream.range(pairs.own(), pairs.vertices()).map(map::seatOf).toArray(), built.share().ghostBank(), map.rows(),
          IntStream.range(0, peers.banks()).mapToObj(peers::paid).toArray(int[][]::new),
          peers.swapSupport(new byte[pairs.vertices()]), peers.swapClasses(new byte[map.rows()]), Layout.digest(pairs), along(pairs, map.blockStarts()));
      try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(dir.resolve("layout"))))) { out.writeObject(layout); }
      System.out.printf("%n%d own, %d vertices, %d tiles, %d blocks, %d pairs, %d bytes%n", pairs.own(), pairs.vertices(), tiles.count(), map.blockStarts().length, pairs.count(), pairs.bytes());
    }
  }
}
