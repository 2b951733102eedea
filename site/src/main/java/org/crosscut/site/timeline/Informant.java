package org.crosscut.site.timeline;

import java.util.zip.Deflater;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Onlooker;
import org.crosscut.site.node.Voter;

/**
 * Answers the hub's questions about a bank's times. The sheet is ready, and leaves before the
 * signal behind the question is heard. So the one that is asked for with a commit is in the
 * manifest's count of bytes.
 */
public final class Informant implements Onlooker {
  private final Voter<?, ?, ?> voter;

  public Informant(Voter<?, ?, ?> voter) {
    this.voter = voter;
  }

  @Override
  public void hear(int site, Signal.Timed message, long atMillis) {
    if (!(message instanceof Signal.AskTimes ask)
        || site != HubSite.of(voter.state().epoch()).site()) {
      return;
    }
    Gatherer.Gathered found =
        voter
            .gatherer()
            .sheetOf(ask.round())
            .filter(it -> deflatedBytes(it.sheet()) <= ask.mostBytes())
            .orElse(null);
    Signal.Times answer =
        new Signal.Times(
            ask.round(),
            ask.stamp(),
            Node.monotonicMillis() - atMillis,
            found == null ? 0 : atMillis - found.originMillis(),
            found == null ? null : found.sheet());
    voter.gateway().signal(site, Json.write(answer));
  }

  /** A link does the same to each signal. */
  private static long deflatedBytes(Sheet sheet) {
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(Json.write(sheet));
      deflater.finish();
      byte[] buffer = new byte[4096];
      while (!deflater.finished()) deflater.deflate(buffer);
      return deflater.getBytesWritten();
    }
  }
}
