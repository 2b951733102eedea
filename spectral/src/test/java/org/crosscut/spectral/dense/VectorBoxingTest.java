package org.crosscut.spectral.dense;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.spectral.sparsify.slow.LanesTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Some operations of the Vector API, its casts among them, become instructions only if the JDK's
 * own methods have type profiles. Those depend on the compiler's timing, so such code allocates in
 * some JVMs and not in others. Without type profiles it always does. See journal/streamed-cuts.md.
 */
class VectorBoxingTest {
  private static final int CALLS_TO_COMPILE = 30_000;
  private static final int CALLS = 1000;

  /** What a processor lacks, the JDK computes with objects. The second is the plainest x86-64. */
  @ParameterizedTest
  @ValueSource(strings = {"", "-XX:-UseFMA -XX:UseAVX=0 -XX:UseSSE=2"})
  void noKernelAllocatesWithoutTypeProfiles(String processor) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xbatch",
                "-XX:-UseTypeProfile",
                "-XX:FreqInlineSize=100",
                "-XX:InlineSmallCode=1000",
                "-XX:EliminateAllocationArraySizeLimit=0",
                "--class-path",
                System.getProperty("java.class.path"),
                VectorBoxingTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    command.environment().put("JDK_JAVA_OPTIONS", "-XX:+IgnoreUnrecognizedVMOptions " + processor);
    Process jvm = command.start();
    assertEquals("0 bytes a call", new String(jvm.getInputStream().readAllBytes(), UTF_8));
    assertEquals(0, jvm.waitFor());
  }

  @Test
  void thatCoversAllVectorCode() throws IOException {
    assertEquals(
        List.of("DoubleKernel.java", "Lanes.java"),
        sourcesWith("import jdk.incubator.vector."),
        "call each from this test's main, and then list it here");
  }

  @Test
  void nothingNeedsAFusedMultiplyAdd() throws IOException {
    assertEquals(List.of(), sourcesWith(".fma("), "multiply and add; see DoubleKernel");
  }

  private static List<String> sourcesWith(String text) throws IOException {
    List<String> users = new ArrayList<>();
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      for (Path sources :
          modules.map(module -> module.resolve("src/main/java")).filter(Files::exists).toList()) {
        try (Stream<Path> files = Files.walk(sources)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            if (Files.readString(file).contains(text)) {
              users.add(String.valueOf(file.getFileName()));
            }
          }
        }
      }
    }
    return users.stream().sorted().toList();
  }

  /** Calls every kernel, and prints what that allocates once they are compiled. */
  public static void main(String[] args) {
    var product =
        new DoubleKernel.Product(new double[32], 8, 1, new double[128], new double[64], 16);
    double[] row = new double[Matrix.FAST_WIDTH];
    var step =
        new DoubleKernel.Recurrence(
            new int[] {0, 8}, new int[8], new double[8], 1, 1, row, row.clone());
    Runnable panel = LanesTest.calls();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = 0;
    for (int calls : new int[] {CALLS_TO_COMPILE, CALLS}) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int call = 0; call < calls; call++) {
        DoubleKernel.add(product, 0, 4, 0, 8);
        DoubleKernel.advance(step, 0);
        panel.run();
      }
      allocated = (threads.getCurrentThreadAllocatedBytes() - before) / calls;
    }
    System.out.print(allocated + " bytes a call");
  }
}
