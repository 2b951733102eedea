package org.crosscut.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
  @TempDir Path folder;

  @Test
  void aReusedProcessIdIsLeftAlone() throws IOException {
    Process stranger = new ProcessBuilder("sleep", "60").start();
    try {
      List<Node> recorded = List.of(new Node("a-1", null, stranger.pid(), "data"));
      Processes processes = new Processes(new ClusterFolder(folder), false);
      processes.stop(recorded);
      processes.kill(recorded);
      assertTrue(processes.find(recorded.getFirst()).isEmpty());
      assertTrue(stranger.isAlive());
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void aProcessWhoseIdWasNeverRecordedIsStopped() throws IOException, InterruptedException {
    Processes processes = new Processes(new ClusterFolder(folder), false);
    Process node = new ProcessBuilder("sh", "-c", "read line", processes.mark("a-1")).start();
    try {
      processes.stop(List.of(new Node("a-1", null, null, "data")));
      assertTrue(node.waitFor(30, TimeUnit.SECONDS));
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void clustersThatStartAtOnceGetDifferentPorts() {
    List<PortBlock> blocks = Tasks.map(Collections.nCopies(16, 30), PortBlock::claimAny);
    try {
      assertEquals(16, blocks.stream().map(PortBlock::base).distinct().count());
      try (PortBlock moved = PortBlock.reclaim(blocks.getFirst().base(), 30)) {
        assertNotEquals(blocks.getFirst().base(), moved.base());
      }
    } finally {
      blocks.forEach(PortBlock::close);
    }
  }
}
