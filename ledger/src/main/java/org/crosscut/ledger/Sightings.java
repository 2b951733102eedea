package org.crosscut.ledger;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a bank has seen some transfers before: the reply to {@code POST /v1/loads/search}. They are
 * numbered from 0, leaving out mirrors, self-transfers and zero amounts.
 *
 * <p>Release 0.2 kept only each pair's sum, so of its transfers there is only a guess.
 *
 * @param byLoad for the id of each {@link Load} that saved equal transfers, which those are
 * @param oldAlone those between accounts from release 0.2 that, alone or with their pair's next
 *     rows, make up that pair's whole count and sum
 * @param oldAmong those between such accounts that may be one of their pair's several payments
 * @param refunds those with a negative amount whose pair has a positive sum, however it was saved;
 *     null from an earlier build
 */
public record Sightings(
    Map<String, List<Integer>> byLoad,
    List<Integer> oldAlone,
    List<Integer> oldAmong,
    @Nullable List<Integer> refunds) {
  public static final Sightings NONE = new Sightings(Map.of(), List.of(), List.of(), List.of());
}
