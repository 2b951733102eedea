package org.crosscut.bank.rings;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Trail;
import org.junit.jupiter.api.Test;

/** A bank remembers round 2, which listed a ring with two of its accounts. Round 5 does not. */
class RingMemoryTest {
  private static final Trail TRAIL = Trail.begin(new Trail.Night(1, null), 1);
  private static final byte[] OF_ROUND_2 =
      RingMemory.of(2, listed(2, 2), new byte[0], _ -> List.of("a", "b"), 0).encode();

  @Test
  void anUnlistedRingKeepsTheMembersOfItsLastListing() {
    RingMemory memory = inRoundFive(listed(2, 2));
    assertArrayEquals(new int[0], memory.forgotten());
    assertArrayEquals(new long[] {RingMemory.hash("a"), RingMemory.hash("b")}, hashes(memory));
  }

  @Test
  void itsMembersAreForgottenIfItWasListedInARoundThatTheBankHasLost() {
    for (long accounts = 1; accounts <= 3; accounts++) {
      RingMemory memory = inRoundFive(listed(3, accounts));
      assertArrayEquals(new int[] {0}, memory.forgotten());
      assertEquals(0, hashes(memory).length);
    }
  }

  @Test
  void soAreMembersThatAnEarlierReleaseCarriedPastSuchARound() {
    RingMemory memory = inRoundFive(listed(2, 1));
    assertArrayEquals(new int[] {0}, memory.forgotten());
    assertEquals(0, hashes(memory).length);
  }

  private static List<Listing> listed(long round, long accounts) {
    return List.of(new Listing(TRAIL, round, 1, List.of(accounts, 4L), 0));
  }

  private static RingMemory inRoundFive(List<Listing> known) {
    return RingMemory.of(5, known, OF_ROUND_2, _ -> List.of(), 0);
  }

  private static long[] hashes(RingMemory memory) {
    return memory.rings().getFirst().hashes();
  }
}
