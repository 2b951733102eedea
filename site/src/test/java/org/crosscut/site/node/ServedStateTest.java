package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServedStateTest {
  private static final BankState LOST =
      BankState.EMPTY.apply(new BankEvent.Lost("a watermark"), "bank");

  private BankState logged = LOST;
  private boolean caughtUp;

  @Test
  void aLossIsKnownOnlyFromALogThatHasCaughtUp(@TempDir Path folder) throws IOException {
    VoterSet voters = VoterSet.first(List.of("voter"));
    try (LocalNodes site = new LocalNodes(folder, "voter");
        FileStore files =
            new FileStore(
                folder.resolve("files"),
                () -> voters,
                site.get("voter"),
                Duration.ZERO,
                _ -> true);
        var state = new ServedState<>(() -> logged, () -> caughtUp, () -> {}, files)) {
      assertEquals(Optional.empty(), state.known());
      caughtUp = true;
      assertEquals(Optional.of(LOST), state.known());

      BankState accepted = LOST.apply(new BankEvent.LossAccepted(0), "bank");
      logged = accepted;
      state.refill();
      caughtUp = false;
      logged = LOST;
      assertEquals(Optional.of(accepted), state.known());
    }
  }
}
