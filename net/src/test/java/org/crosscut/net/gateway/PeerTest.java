package org.crosscut.net.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerTest implements Peer.Events {
  /** A large round's hub is that long without a leader. */
  @Test
  void aCallThatIsAnsweredAfterSixSecondsHasItsOwnTimeToBeHeard(@TempDir Path folder)
      throws IOException {
    Peer hub =
        new Peer(1, new Mail(folder, new Allowance(), (_, _, _) -> {}), this, new Capture(null));
    hub.setActive(true, 1);
    Session call = hub.call();
    for (int millis = 0; millis < 6000; millis += Peer.TICK_MILLIS) hub.tick();
    hub.attach("heir", call);
    hub.tick();
    assertTrue(hub.known(call.id()).isPresent());
  }

  @Override
  public void signal(int site, byte[] body) {}

  @Override
  public void post(int site, byte[] body) {}

  @Override
  public void card(int site, Card card) {}

  @Override
  public void knock(int site) {}

  @Override
  public void retired(int site) {}
}
