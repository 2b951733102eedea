package org.crosscut.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.base.Room.Claim;
import org.junit.jupiter.api.Test;

/** Each program runs with a node's options, under which a full heap ends the process. */
class RoomTest {
  private static final int MIB = 1 << 20;

  @Test
  void workThatOutgrowsTheHeapIsRefusedAndWorkThatFitsIsNot() throws Exception {
    assertEquals("refused fits ".repeat(2), run(Greedy.class));
  }

  @Test
  void cachesAndThenReadsGiveWayToOtherThreads() throws Exception {
    assertEquals("fits evicted saved ", run(Neighbours.class));
  }

  @Test
  void readsMakeWayForARoundAndAreEndedBeforeIt() throws Exception {
    assertEquals("barred evicted fits refused barred evicted saved ", run(Readers.class));
  }

  private static String run(Class<?> program) throws Exception {
    Path options =
        Path.of(Objects.requireNonNull(ProcessMain.class.getResource("node.options")).toURI());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + options,
                "-Xms64m",
                "-Xmx256m",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output.lines().toList().getLast();
  }

  private static byte[] make(int mebibytes) {
    return Room.make((long) mebibytes * MIB, () -> new byte[mebibytes * MIB]);
  }

  /** Outgrows its heap at once and then by steps, and after each does work that fits. */
  static final class Greedy {
    private Greedy() {}

    public static void main(String[] arguments) {
      for (int parts : new int[] {1, 60}) {
        try {
          Room.bounded(() -> Stream.generate(() -> make(300 / parts)).limit(parts).toList());
        } catch (NoRoom e) {
          System.out.print("refused ");
        }
        Room.bounded(() -> Stream.generate(() -> make(15)).limit(13).toList());
        System.out.print("fits ");
      }
    }
  }

  static final class Readers {
    private Readers() {}

    public static void main(String[] arguments) {
      beginRead(150);
      Room.bounded(() -> {
        byte[] held = make(100);
        System.out.print("fits ");
        if (!canRead(150)) System.out.print("refused ");
        beginRead(90);
        CompletableFuture.supplyAsync(() -> make(90)).join();
        System.out.print("saved ");
        Reference.reachabilityFence(held);
        return new byte[MIB];
      });
    }

    /** The read holds its memory until it is evicted, and sees whether another may then begin. */
    private static void beginRead(int mebibytes) {
      CompletableFuture<Boolean> holding = new CompletableFuture<>();
      CompletableFuture<NoRoom> evicted = new CompletableFuture<>();
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            try (Room.Tenant read = Room.enter(Claim.READ, (_, why) -> evicted.complete(why))) {
              read.run(() -> {
                byte[] held = make(mebibytes);
                holding.complete(true);
                evicted.join();
                System.out.print(canRead(1) ? "evicted " : "barred evicted ");
                Reference.reachabilityFence(held);
                return true;
              });
            }
          });
      holding.join();
    }

    private static boolean canRead(int mebibytes) {
      try (Room.Tenant read = Room.enter(Claim.READ, (_, _) -> {})) {
        return read.run(() -> make(mebibytes)).length > 0;
      } catch (NoRoom e) {
        return false;
      }
    }
  }

  static final class Neighbours {
    private Neighbours() {}

    public static void main(String[] arguments) {
      AtomicReference<byte[]> cached = new AtomicReference<>(make(150));
      Room.Cache cache = () -> cached.set(new byte[0]);
      Room.lend(cache);
      CompletableFuture<Boolean> holding = new CompletableFuture<>();
      CompletableFuture<NoRoom> evicted = new CompletableFuture<>();
      Room.Work<Object, RuntimeException> read =
          () -> {
            List<byte[]> held = new ArrayList<>(List.of(make(150)));
            System.out.print("fits ");
            holding.complete(true);
            evicted.join();
            System.out.print("evicted ");
            return held.remove(0).length;
          };
      Thread.ofPlatform()
          .start(() -> {
            try (Room.Tenant stay = Room.enter(Claim.READ, (_, why) -> evicted.complete(why))) {
              stay.run(read);
            }
          });
      holding.join();
      cached.set(make(150));
      cache.drop();
      System.out.print("saved ");
    }
  }
}
