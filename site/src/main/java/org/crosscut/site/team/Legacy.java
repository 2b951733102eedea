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
  private static final String NOBODY = "the last speaker";

  /**
   * One seat that is running or has finished.
   *
   * @param taken the messages that it has received
   */
  public record Piece(String team, int ranks, Seat seat, long taken) {}

  /** A team of which no rank is missing. Of two seats that were racing, it has the one ahead. */
  public static Optional<Legacy> of(List<Piece> pieces) {
    return of(pieces, false);
  }

  /** A speaker may be missing, since it needs nobody's log. Its seat is then at no node. */
  public static Optional<Legacy> of(List<Piece> pieces, boolean hasSpeaker) {
    return pieces.stream()
        .collect(Collectors.groupingBy(Piece::team, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(team -> ifWhole(team, hasSpeaker).stream())
        .findFirst();
  }

  public boolean hasAllSeats() {
    return !seats.getFirst().node().equals(NOBODY);
  }

  private static Optional<Legacy> ifWhole(List<Piece> team, boolean hasSpeaker) {
    Map<Integer, Seat> byRank = new TreeMap<>();
    if (hasSpeaker) byRank.put(0, new Seat(0, 0, NOBODY));
    team.stream()
        .sorted(Comparator.comparingLong(Piece::taken))
        .forEach(piece -> byRank.put(piece.seat.rank(), piece.seat));
    return Optional.of(new Legacy(team.getFirst().team, List.copyOf(byRank.values())))
        .filter(_ -> byRank.size() == team.getFirst().ranks);
  }
}
