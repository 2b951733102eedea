package org.crosscut.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.ref.Reference;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosscut.base.Aside;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Parallel;
import org.crosscut.base.Room;
import org.crosscut.base.Room.Claim;
import org.crosscut.graph.EdgeList;
import org.junit.jupiter.api.Test;

/** Each program runs with a node's options, under which a full heap ends the process. */
class RoomTest {
  private static final int MIB = 1 << 20;

  @Test
  void workThatOutgrowsTheHeapIsRefusedAndWorkThatFitsIsNot() throws Exception {
    assertEquals("refused fits ".repeat(Greedy.WAYS.size()), run(Greedy.class));
  }

  @Test
  void cachesAndThenBoundedWorkGiveWayToOtherThreads() throws Exception {
    assertEquals("fits evicted saved ", run(Neighbours.class));
  }

  @Test
  void readsMakeWayForARoundAndAreEndedBeforeIt() throws Exception {
    assertEquals("barred evicted fits refused barred evicted saved ", run(Readers.class));
  }

  @Test
  void everyWovenClassPassesVerification() throws Exception {
    assertTrue(Integer.parseInt(run(Linker.class)) > 1000);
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

  /** Outgrows its heap in each way, and after each does work that fits. */
  static final class Greedy {
    static final List<Room.Work<Object, RuntimeException>> WAYS =
        List.of(
            () -> new long[100 * MIB],
            () -> new double[8000][8000],
            () -> Arrays.copyOf(new int[1], 100 * MIB),
            () -> Arrays.copyOfRange(new int[2], 1, 100 * MIB),
            () -> new byte[130 * MIB].clone(),
            () -> Parallel.map(64, _ -> new byte[20 * MIB]),
            () -> new Aside<>("aside", () -> new Object[100 * MIB]).await(),
            () -> IntStream.range(0, 100 * MIB).toArray(),
            () -> LongStream.range(0, 100 * MIB).filter(n -> n % 2 == 0).toArray(),
            () -> new LongOpenHashSet(30 * MIB),
            // Only two fit a region, so a third of the heap is gaps.
            () -> Parallel.map(100, _ -> new byte[2_800_000]),
            () -> Stream.generate(EdgeList::new).limit(100 * MIB).toList());

    private Greedy() {}

    public static void main(String[] arguments) {
      for (Room.Work<Object, RuntimeException> way : WAYS) {
        try {
          Room.bounded(way);
        } catch (NoRoom e) {
          System.out.print("refused ");
        }
        Room.bounded(() -> Parallel.map(13, _ -> new byte[15 * MIB]));
        System.out.print("fits ");
      }
    }
  }

  /** Links each class of the product, and says how many there are. */
  static final class Linker {
    private Linker() {}

    public static void main(String[] arguments) throws Exception {
      int classes = 0;
      for (URL url : Collections.list(ClassLoader.getSystemResources("org/crosscut"))) {
        boolean jar = url.getProtocol().equals("jar");
        try (FileSystem _ = jar ? FileSystems.newFileSystem(url.toURI(), Map.of()) : null;
            Stream<Path> files = Files.walk(Path.of(url.toURI()))) {
          Path root = Path.of(url.toURI());
          for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
            String name = root.relativize(file).toString().replace(".class", "").replace('/', '.');
            var _ =
                Class.forName("org.crosscut." + name, false, ClassLoader.getSystemClassLoader())
                    .getDeclaredMethods();
            classes++;
          }
        }
      }
      System.out.print(classes);
    }
  }

  static final class Readers {
    private Readers() {}

    public static void main(String[] arguments) {
      beginRead(150);
      Room.bounded(
          () -> {
            byte[] held = new byte[100 * MIB];
            System.out.print("fits ");
            if (!canRead(150)) System.out.print("refused ");
            beginRead(90);
            CompletableFuture.supplyAsync(() -> new byte[90 * MIB]).join();
            System.out.print("saved ");
            Reference.reachabilityFence(held);
            return new byte[MIB];
          },
          _ -> System.out.print("the round was evicted "));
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
                byte[] held = new byte[mebibytes * MIB];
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
        return read.run(() -> new byte[mebibytes * MIB]).length > 0;
      } catch (NoRoom e) {
        return false;
      }
    }
  }

  static final class Neighbours {
    private Neighbours() {}

    public static void main(String[] arguments) {
      AtomicReference<byte[]> cached = new AtomicReference<>(new byte[150 * MIB]);
      Room.Cache cache = () -> cached.set(new byte[0]);
      Room.lend(cache);
      CompletableFuture<Boolean> holding = new CompletableFuture<>();
      CompletableFuture<NoRoom> evicted = new CompletableFuture<>();
      Room.Work<Object, RuntimeException> rank =
          () -> {
            List<byte[]> held = new ArrayList<>(List.of(new byte[150 * MIB]));
            System.out.print("fits ");
            holding.complete(true);
            evicted.join();
            System.out.print("evicted ");
            return held.remove(0).length;
          };
      Thread.ofPlatform().start(() -> Room.bounded(rank, evicted::complete));
      holding.join();
      cached.set(new byte[150 * MIB]);
      cache.drop();
      System.out.print("saved ");
    }
  }
}
