package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Trail;
import org.junit.jupiter.api.Test;

class WatchedFlowsTest {
  @Test
  void aFileWithoutAliasesKeepsItsMembersAndOmissions() {
    Listing listing = new Listing(Trail.begin(new Trail.Night(1, null), 1), 1, 1, List.of(), 0);
    FlowTable table = new FlowTable(List.of(), List.of(), List.of(), List.of(listing));
    ByteWriter old = new ByteWriter().writeVarInt(0).writeBytes(table.encode());
    old.writeSignedVarLong(7).writeLongs(new long[] {8, 9});
    old.writeVarInt(1).writeVarInt(1).writeVarInt(0).writeVarInt(0).writeBoolean(true);

    WatchedFlows flows = WatchedFlows.decode(old.toArray());
    assertEquals(
        new Omissions(1, 1, 0, 0, Set.of(Gap.QUOTA)), flows.entries().getFirst().omitted());
    assertArrayEquals(
        new long[] {8, 9},
        flows.rosterAround(7).next(List.of(List.of(8L), List.of(5L, 9L))).members());
  }
}
