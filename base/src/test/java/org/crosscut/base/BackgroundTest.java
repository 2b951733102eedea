package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BackgroundTest {
  private static final Path STATUS = Path.of("/proc/thread-self/stat");

  /** Of the fields that follow the thread's name, counted from 0. */
  private static final int NICE = 16;

  private static final int POLICY = 38;

  @Test
  void itsThreadsGiveWayButCannotStarveAndTheirStarterIsUnchanged()
      throws IOException, ExecutionException, InterruptedException {
    assumeTrue(Files.exists(STATUS));
    String before = scheduling();
    FutureTask<String> inside = new FutureTask<>(BackgroundTest::scheduling);
    Background.start("test", inside);
    assertEquals("policy 3, nice 5", inside.get());
    assertEquals(before, scheduling());
  }

  @Test
  void loopsBehindOthersGiveWayFurtherAndLeaveTheOthersAlone() {
    assumeTrue(Files.exists(STATUS));
    Supplier<Set<String>> ofLoop =
        () -> Set.copyOf(Parallel.map(200, _ -> assertDoesNotThrow(BackgroundTest::scheduling)));
    assertEquals(Set.of("policy 3, nice 10"), Parallel.behind(ofLoop));
    assertEquals(Set.of("policy 3, nice 5"), new Aside<>("test", ofLoop).await());
  }

  private static String scheduling() throws IOException {
    String status = Files.readString(STATUS);
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ");
    return "policy " + fields[POLICY] + ", nice " + fields[NICE];
  }
}
