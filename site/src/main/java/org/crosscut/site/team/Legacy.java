package org.crosscut.site.team;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.net.mesh.Seat;

/**
 * A team that has outlived its leader, as the next one pieces it together from the nodes' answers.
 *
 * @param seats one for each rank, in order
 */
public record Legacy(String team, List<Seat> seats) {
  /**
   * One seat that is running or has finished.
   *
   * @param taken the messages that it has received
   */
  public record Piece(String team, int ranks, Seat seat, long taken) {}

  /** A team of which no rank is missing. Of two seats that were racing, it has the one ahead. */
  public static Optional<Legacy> of(List<Piece> pieces) {
    return pieces.stream()
        .collect(Collectors.groupingBy(Piece::team, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(team -> ifWhole(team).stream())
        .findFirst();
  }

  private static Optional<Legacy> ifWhole(List<Piece> team) {
    Map<Integer, Seat> byRank = new TreeMap<>();
    team.stream()
        .sorted(Comparator.comparingLong(Piece::taken))
        .forEach(piece -> byRank.put(piece.seat.rank(), piece.seat));
    return Optional.of(new Legacy(team.getFirst().team, List.copyOf(byRank.values())))
        .filter(_ -> byRank.size() == team.getFirst().ranks);
  }
}
