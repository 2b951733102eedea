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
          peers.swapSupport(new byte[pairs.vertices()]), peers.swapClasses(new byte[map.rows()]), Layout.digest(pairs));
      try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(dir.resolve("layout"))))) { out.writeObject(layout); }
      System.out.printf("%n%d own, %d vertices, %d tiles, %d blocks, %d pairs, %d bytes%n", pairs.own(), pairs.vertices(), tiles.count(), map.blockStarts().length, pairs.count(), pairs.bytes());
    }
  }
}
