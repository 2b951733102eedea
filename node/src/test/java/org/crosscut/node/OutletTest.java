package org.crosscut.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OutletTest {
  private static final int LINES = 400_000;

  @Test
  void lastWordsArriveThoughWritesAreSlow() {
    ByteArrayOutputStream slow =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            LockSupport.parkNanos(300_000_000);
          }
        };
    Outlet outlet = new Outlet(new PrintStream(slow, false, UTF_8));
    outlet.write('a');
    outlet.write('b');
    outlet.drain();
    assertEquals("ab", slow.toString(UTF_8));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nobodyWaitsForAPipeThatIsFullAndWhatIsKeptArrivesInOrder() throws IOException {
    Pipe pipe = Pipe.open();
    PrintStream target = new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8);
    PrintStream messages = new PrintStream(new Outlet(target), true, UTF_8);

    for (int line = 0; line < LINES; line++) messages.println(line);

    try (var in =
        new BufferedReader(new InputStreamReader(Channels.newInputStream(pipe.source()), UTF_8))) {
      int kept = 0;
      for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
        assertEquals(Integer.toString(kept++), line);
      }
      assertTrue(kept > 100_000 && kept < LINES, kept + " lines");
      assertTrue(in.readLine().endsWith("bytes of messages were dropped"));
    }
  }
}
