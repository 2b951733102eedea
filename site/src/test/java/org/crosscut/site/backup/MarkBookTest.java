package org.crosscut.site.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkBookTest {
  @TempDir Path folder;

  @Test
  void aVoterThatWasAwayNeverBringsBackAnOlderMark() {
    MarkBook leader = new MarkBook(folder.resolve("leader"), 2);
    MarkBook away = new MarkBook(folder.resolve("away"), 2);
    leader.keep(0, "old");
    away.merge(leader.encode());
    leader.keep(0, "new");
    leader.save();

    MarkBook restarted = new MarkBook(folder.resolve("leader"), 2);
    restarted.merge(away.encode());
    away.merge(restarted.encode());
    assertEquals(List.of("new", "new", ""), List.of(restarted.kept(0), away.kept(0), away.kept(1)));
  }

  @Test
  void aFolderThatMayBeAnotherSitesSpreadsNoMark() {
    MarkBook foreign = new MarkBook(folder.resolve("foreign"), 2);
    MarkBook sound = new MarkBook(folder.resolve("sound"), 2);
    foreign.keep(0, "theirs");
    sound.merge(foreign.offer(false));
    assertEquals("", sound.kept(0));
    sound.merge(foreign.offer(true));
    assertEquals("theirs", sound.kept(0));
  }

  @Test
  void theCurrencyOfAnOlderBookIsNoBanksMark() throws IOException {
    ByteWriter old = new ByteWriter().writeVarInt(1).writeVarLong(7).writeString("mark");
    old.writeVarInt(2).writeVarLong(1).writeString("EUR");
    Path file =
        Files.write(folder.resolve("book"), Envelope.seal("crosscut.watermarks", 1, old.toArray()));
    MarkBook other = new MarkBook(folder.resolve("other"), 3);

    other.merge(new MarkBook(file, 2).encode());

    assertEquals(
        List.of("mark", "", "EUR"), List.of(other.kept(1), other.kept(2), other.currency()));
  }

  @Test
  void aDamagedBookIsAnEmptyOne() throws IOException {
    assertEquals("", new MarkBook(Files.writeString(folder.resolve("book"), "torn"), 2).kept(0));
  }
}
