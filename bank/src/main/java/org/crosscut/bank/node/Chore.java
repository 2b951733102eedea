package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Unavailable;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.ledger.Pin;
import org.crosscut.site.engine.Rank;

/**
 * One piece of work for later rounds, as a voter's {@link Preparer} gives it to its engine.
 *
 * @param pin the {@link Pin#number}
 * @param layout the files of the one on which to prepare a half; or none, to make one
 * @param number of that half, or of the workers that the new layout is for
 * @param folder the {@link Standing} one, or an empty one for the new layout's numbered files
 */
@SuppressWarnings("ArrayRecordComponent")
record Chore(
    long pin,
    boolean hasLeaving,
    byte[] mark,
    LedgerSource.Bank bank,
    Weighting weights,
    List<String> layout,
    int number,
    String folder) {
  /** In the engine. Half of the cores are left to the log. Returns whether it could be done. */
  boolean run(Rank.Voters own) {
    AtomicBoolean done = new AtomicBoolean();
    Parallel.withAtMost(
        Parallel.threads() / 2,
        () -> {
          try (VoterCalls settled = new VoterCalls(own, pin);
              var _ = SpareMemory.OF_PROCESS.open()) {
            LedgerSource source = new LedgerSource(bank, weights, settled, settled::namePage);
            done.set(layout.isEmpty() ? layOut(source) : prepare(source, settled, own));
          } catch (IOException e) {
            throw new Unavailable("its disk fails: " + e, e);
          }
        });
    return done.get();
  }

  private boolean layOut(LedgerSource source) throws IOException {
    List<byte[]> files = Layout.make(source, number).encode();
    for (int file = 0; file < files.size(); file++) {
      Files.write(Path.of(folder, Integer.toString(file)), files.get(file));
    }
    return true;
  }

  private boolean prepare(LedgerSource source, VoterCalls settled, Rank.Voters own)
      throws IOException {
    Layout known = Layout.decode(layout, settled::file);
    if (!hasLeaving)
      return Standing.prepare(Path.of(folder), known, number, mark, source).isPresent();
    try (VoterCalls leaving = new VoterCalls(own, pin - 1)) {
      return Standing.prepare(Path.of(folder), known, number, mark, source, leaving).isPresent();
    }
  }
}
