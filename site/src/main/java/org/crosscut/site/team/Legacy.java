package org.crosscut.site.team;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.net.mesh.Seat;

/**
 * A team that has outlived its leader, as the next one pieces it together from the nodes' answers.
 *
 * @param seats one for each rank, in order
 */
public record Legacy(String team, List<Seat> seats) {
  private static final String NOBODY = "a node of its team";

  /**
   * One seat that is running or has finished.
   *
   * @param taken the messages that it has received
   */
  public record Piece(String team, int ranks, Seat seat, long taken) {}

  /**
   * Of two seats that were racing, it has the one ahead, or else the newer. A rank that can be run
   * again may be missing, if at least half of the team is there. Its seat is then at no node. That
   * holds for a speaker, but not for a range, since the new leader would lack what it had sent.
   */
  public static Optional<Legacy> of(List<Piece> pieces, boolean hasSpeaker) {
    return pieces.stream()
        .collect(Collectors.groupingBy(Piece::team, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(team -> ifEnough(team, hasSpeaker).stream())
        .max(Comparator.comparing(Legacy::hasAllSeats));
  }

  public boolean hasAllSeats() {
    return seats.stream().noneMatch(seat -> seat.node().equals(NOBODY));
  }

  private static Optional<Legacy> ifEnough(List<Piece> team, boolean hasSpeaker) {
    int ranks = team.getFirst().ranks;
    Map<Integer, Seat> byRank = new TreeMap<>();
    team.stream()
        .sorted(Comparator.comparingLong(Piece::taken).thenComparingInt(piece -> piece.seat.id()))
        .forEach(piece -> byRank.put(piece.seat.rank(), piece.seat));
    List<Integer> missing =
        IntStream.range(0, ranks).filter(rank -> !byRank.containsKey(rank)).boxed().toList();
    if (hasSpeaker ? !List.of(0).containsAll(missing) : 2 * missing.size() > ranks) {
      return Optional.empty();
    }
    missing.forEach(rank -> byRank.put(rank, new Seat(rank, rank, NOBODY)));
    return Optional.of(new Legacy(team.getFirst().team, List.copyOf(byRank.values())));
  }
}
