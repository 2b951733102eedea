package org.crosscut.hub.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkBookTest {
  @TempDir Path folder;

  @Test
  void aVoterThatWasAwayNeverBringsBackAnOlderMark() {
    MarkBook leader = new MarkBook(folder.resolve("leader"));
    MarkBook away = new MarkBook(folder.resolve("away"));
    leader.keep(0, "old");
    away.merge(leader.encode());
    leader.keep(0, "new");
    leader.save();

    MarkBook restarted = new MarkBook(folder.resolve("leader"));
    restarted.merge(away.encode());
    away.merge(restarted.encode());
    assertEquals(List.of("new", "new", ""), List.of(restarted.kept(0), away.kept(0), away.kept(1)));
  }

  @Test
  void aFolderThatMayBeAnotherSitesSpreadsNoMark() {
    MarkBook foreign = new MarkBook(folder.resolve("foreign"));
    MarkBook sound = new MarkBook(folder.resolve("sound"));
    foreign.keep(0, "theirs");
    sound.merge(foreign.offer(false));
    assertEquals("", sound.kept(0));
    sound.merge(foreign.offer(true));
    assertEquals("theirs", sound.kept(0));
  }

  @Test
  void aDamagedBookIsAnEmptyOne() throws IOException {
    assertEquals("", new MarkBook(Files.writeString(folder.resolve("book"), "torn")).kept(0));
  }
}
