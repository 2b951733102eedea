package org.crosscut.graph;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.junit.jupiter.api.Test;

class TablesTest {
  private static final Partition OWNERS = Partition.ofSizes(new int[] {25, 10, 25});
  private static final int PIECE = 4;

  @Test
  void theOrderOfThePiecesChangesNeitherTheTableNorAnyMessage() {
    List<List<String>> expected = LocalTeams.run(3, team -> assembleShuffled(team, 0));
    for (int seed : new int[] {1, 2, 3}) {
      assertEquals(expected, LocalTeams.run(3, team -> assembleShuffled(team, seed)));
    }
  }

  /** Assembles the table of each id's own number, and returns what the rank sent. */
  private static List<String> assembleShuffled(Team team, int seed) {
    List<Tables.Piece> pieces = new ArrayList<>();
    for (int first = team.rank() * PIECE; first < OWNERS.total(); first += team.size() * PIECE) {
      pieces.add(new Tables.Piece(first, IntStream.range(first, first + PIECE).toArray()));
    }
    Collections.shuffle(pieces, new Random(seed));
    Recording recording = new Recording(team, new ArrayList<>());
    assertArrayEquals(
        IntStream.range(OWNERS.first(team.rank()), OWNERS.first(team.rank() + 1)).toArray(),
        Tables.assemble(recording, OWNERS, pieces));
    return recording.sent;
  }

  private record Recording(Team team, List<String> sent) implements Team {
    @Override
    public int rank() {
      return team.rank();
    }

    @Override
    public int size() {
      return team.size();
    }

    @Override
    public byte[][] exchange(byte[][] toEachRank) {
      for (byte[] message : toEachRank) {
        sent.add(HexFormat.of().formatHex(message));
      }
      return team.exchange(toEachRank);
    }

    @Override
    public void send(int rank, byte[] message) {
      team.send(rank, message);
    }

    @Override
    public byte[] receive(int rank) {
      return team.receive(rank);
    }
  }
}
