package org.crosscut.bank.round;

import java.util.List;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.flows.FlowBrief;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells every rank before a round. It has that round's keys, and not the bank's
 * secret.
 *
 * @param accounts the dictionary's size at the cut
 * @param earlier the bank's last label table, if it has one that can be read
 * @param blocks unused; release 0.6 kept files of blocks from round to round
 * @param flows null if the bank does not search for flows
 * @param incomeKey for exact comparisons of sums with peers
 * @param layout null if the round must make its own
 */
@SuppressWarnings("ArrayRecordComponent")
public record Brief(
    long cut,
    int accounts,
    Greeting greeting,
    @Nullable Earlier earlier,
    List<String> blocks,
    @Nullable FlowBrief flows,
    byte @Nullable [] incomeKey,
    @Nullable LaidOut layout) {
  /** The files of the logged layout, and the numbering of the cut's accounts. */
  public record LaidOut(List<String> files, long numbering) {}

  /**
   * A stored label table, and the round that made it.
   *
   * @param checksums the table's, if this round has that one's {@link
   *     org.crosscut.protocol.RoundInput}; else empty
   * @param rings a {@link RingMemory}
   * @param revisions its {@link RingMemory#revisions}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Earlier(
      String table, long round, byte[] checksums, byte[] rings, int @Nullable [] revisions) {
    /** Without its outcome, the table's rings are forgotten. */
    public static Earlier of(
        String name, LabelTable table, @Nullable Outcome outcome, int bank, boolean hasSameInput) {
      return new Earlier(
          name,
          table.round(),
          hasSameInput ? table.checksums() : new byte[0],
          outcome == null ? new byte[0] : RingMemory.of(outcome, table, bank).encode(),
          outcome == null ? null : RingMemory.revisions(outcome.known()));
    }
  }

  public static Brief of(
      RoundSpec spec,
      Snapshot snapshot,
      byte[] secret,
      @Nullable Earlier earlier,
      List<String> layout) {
    int accounts = snapshot.accounts().size();

    return new Brief(
        snapshot.position(),
        accounts,
        Greeting.of(secret, spec.round(), snapshot.position()),
        earlier,
        List.of(),
        null,
        Greeting.keyFor("income", secret, spec.round()),
        layout.isEmpty() ? null : new LaidOut(layout, snapshot.accounts().numbering()));
  }

  public Brief withFlows(@Nullable FlowBrief search) {
    return new Brief(cut, accounts, greeting, earlier, blocks, search, incomeKey, layout);
  }
}
