package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a cut has a tail and when not. {@link BooksModelTest} checks its sums. */
class TailTest extends OneBank {
  private final Path folder;

  TailTest(@TempDir Path folder) {
    super(folder);
    this.folder = folder;
  }

  @Test
  void hasWhatCameBetweenThePinAndTheCut() throws IOException {
    bank.post(ids("a,x,a,y,1,@0,T1"));
    byte[] mark = prepare(0);
    bank.post(ids("a,x,a,y,2,@0,T2", "b,p,a,y,3,@0,T3"));
    bank.post(ids("a,x,a,y,4,@0,T1"), CORRECT);
    Snapshot cut = bank.cut(1, 0);
    bank.post(ids("a,x,a,y,5,@0,T4"));
    assertEquals(List.of("-1", "2", "4"), amounts(cut, mark));
    assertEquals(OptionalLong.of(4), bank.ledger.postingsSince(mark, 0));

    byte[] later = prepare(0);
    assertEquals(0, cut.tailSince(later).length, "that pin came after the cut");
    bank.ledger.dropTailBefore(later);
    assertEquals(0, cut.tailSince(mark).length);
  }

  @Test
  void aDayThatIsAboutToLeaveIsSetAside() throws IOException {
    bank.nowMillis = 20_001 * Window.DAY_MILLIS - Pin.HORIZON.toMillis() / 2;
    bank.post(dated("a,x,a,y,1,@-9", "a,x,a,y,2,@-2", "a,x,a,y,3,@0"));
    byte[] mark = prepare(2);
    assertEquals(List.of("2"), amounts(bank.cut(1, 2), mark));
    bank.publish(1);

    bank.nowMillis += Pin.HORIZON.toMillis();
    bank.post(dated("a,x,a,y,4,@1"));
    assertEquals(List.of("4"), amounts(bank.cut(2, 2), mark));
    assertEquals(0, bank.cut(3, 30).tailSince(mark).length, "a day has come back");
    assertEquals(0, bank.cut(4, 0).tailSince(mark).length);

    bank.nowMillis += 2 * Window.DAY_MILLIS;
    assertTrue(bank.ledger.postingsSince(mark, 2).isEmpty(), "a settled day has left");
  }

  @Test
  void aSweepEndsPinsAndMarks() {
    bank.add("a,x,c,y,1");
    long numbering = bank.ledger.numbering();
    try (Pin pin = bank.ledger.pin(0)) {
      assertEquals(1, bank.ledger.snapshot(pin.number()).transfers());
      bank.ledger.seat(Replica.BANKS, Set.of(2));
      while (bank.ledger.sweepEntry().isEmpty()) Thread.onSpinWait();
      var _ = bank.append(bank.ledger.sweepEntry().orElseThrow());

      assertNotEquals(numbering, bank.ledger.numbering());
      assertThrows(Aborted.class, () -> bank.ledger.snapshot(pin.number()));
      assertEquals(0, bank.cut(1, 0).tailSince(pin.mark()).length);
    }
  }

  @Test
  void noCheckpointHasAPin() throws IOException {
    bank.add("a,x,a,y,1");
    long numbering = bank.ledger.numbering();
    try (Pin pin = bank.ledger.pin(0)) {
      bank.add("a,x,a,y,2");
      bank.restart();
      assertEquals(numbering, bank.ledger.numbering());
      assertEquals(List.of(), bank.ledger.heldRounds());
      assertTrue(bank.ledger.postingsSince(pin.mark(), 0).isEmpty());
      prepare(0);
      assertEquals(0, bank.cut(1, 0).tailSince(pin.mark()).length);
    }
  }

  @Test
  void aDamagedOrMissingPartIsNoticed() throws IOException {
    byte[] mark = prepare(0);
    bank.add("a,x,a,y,2");
    Snapshot cut = bank.cut(1, 0);
    assertEquals(List.of("2"), amounts(cut, mark));
    Path part;
    try (Stream<Path> files = Files.walk(folder)) {
      part = files.filter(file -> file.toString().endsWith(".part")).findAny().orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(part);
    bytes[bytes.length - 6] ^= 1;
    Files.write(part, bytes);
    assertThrows(FormatException.class, () -> amounts(cut, mark));
    Files.delete(part);
    assertThrows(UncheckedIOException.class, () -> amounts(cut, mark));

    prepare(0);
    assertThrows(FormatException.class, () -> amounts(cut, mark), "another pin's sums are aside");
  }

  private byte[] prepare(int windowDays) throws IOException {
    try (Pin pin = bank.ledger.pin(windowDays)) {
      ShardSource[] leaving = pin.leaving().stream().toArray(ShardSource[]::new);
      Tail.setAside(pin.mark(), folder.resolve("aside"), leaving);
      return pin.mark();
    }
  }

  private List<String> amounts(Snapshot cut, byte[] mark) {
    Tail tail = new Tail(cut.tailSince(mark), folder.resolve("aside"));
    List<String> amounts = new ArrayList<>();
    for (int part = 0; part < tail.parts(); part++) {
      tail.read(part, (_, _, sum, _) -> amounts.add(sum.toBigDecimal().toPlainString()));
    }
    return amounts.stream().sorted().toList();
  }
}
