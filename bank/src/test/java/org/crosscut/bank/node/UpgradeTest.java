package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.ledger.Clocks;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Stamp;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.MarkBook;
import org.crosscut.site.node.RoundState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeTest {
  private static final List<String> BANKS = List.of("a", "b");

  @TempDir Path folder;
  private Ledger ledger;
  private BankRole role;

  @BeforeEach
  void start() throws IOException {
    Files.write(folder.resolve(NodeConfig.SECRET_FILE), new byte[32]);
    NodeConfig config =
        new NodeConfig(
            NodeConfig.VERSION,
            "a",
            "a-1",
            folder.toString(),
            folder.toString(),
            "127.0.0.1",
            BANKS,
            List.of(new NodeConfig.Member("a-1", "127.0.0.1", null, true, 0, 0, 0)),
            Map.of(),
            null,
            false,
            false,
            NodeConfig.Policy.DEFAULT,
            null,
            null);
    ledger = new Ledger(folder.resolve("ledger"), BANKS, 0);
    role =
        new BankRole(
            config,
            ledger,
            new SharedCurrency(() -> Membership.configured(config.banks()), ledger),
            folder.resolve("origin"),
            new MarkBook(folder.resolve("watermarks"), BANKS.size()));
    role.restore(null);
  }

  @AfterEach
  void stop() {
    ledger.close();
  }

  @Test
  void aRoundThatWasOpenIsCutAgainAndOnlyOnce() throws IOException {
    ByteWriter of04 = new Clocks(0, 0).write(Stamp.at(0).write(new ByteWriter().writeByte(66)));
    role.apply(5, of04.writeVarInt(0).writeBytes(RoundState.encode(joined(1))).toArray());
    Path amongOldEntries = Files.createDirectory(folder.resolve("checkpoint"));
    role.checkpoint(amongOldEntries);
    role.restore(amongOldEntries);
    assertTrue(role.unreadable().isPresent());
    assertTrue(role.rounds().get().open());

    role.apply(7, role.entry(joined(2)));
    role.apply(9, role.entry(joined(3)));
    assertTrue(role.unreadable().isEmpty());
    assertEquals(7, ledger.snapshot(1).position());
  }

  @Test
  void entriesOfALaterReleaseAreRefused() {
    for (byte[] entry :
        List.of(new byte[] {79}, new byte[] {99}, Envelope.seal("crosscut.roster", 1))) {
      assertTrue(assertThrows(UnsupportedFormat.class, () -> role.checkFormat(entry)).isNewer());
      assertThrows(UnsupportedFormat.class, () -> role.apply(1, entry));
    }
  }

  private static BankEvent joined(int attempt) {
    return new BankEvent.Joined(new AttemptId(1, attempt), attempt);
  }
}
