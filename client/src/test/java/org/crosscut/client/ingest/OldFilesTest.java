package org.crosscut.client.ingest;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Load;
import org.crosscut.upgrade.OldFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.4 has loaded a file of three rows, from the 1st to noon on the 2nd of March. */
class OldFilesTest extends Loading {
  private static final String FIRST = "a,Cafe\u0301,b,1,5,2027-03-01,T1";
  private static final String MIDDLE = "a,2,b,2,6,2027-03-01,T2";
  private static final String LAST = "a,3,b,3,7,2027-03-02,T3";
  private static final String AFTERNOON = "a,4,b,4,1,2027-03-02,T4";

  @BeforeEach
  void leaveItsNote() {
    ByteWriter note = new ByteWriter().writeString("/old.csv").writeLong(OldFile.digest(""));
    note.writeLong(0).writeLong(0).writeVarLong(3);
    note.writeLong(OldFile.rowDigest("a,Cafe\u0301,b,1", "5"))
        .writeLong(OldFile.rowDigest("a,3,b,3", "7"));
    note.writeLong(0).writeBoolean(false).writeVarInt(0).writeVarLong(0);
    int first = (int) ChronoUnit.DAYS.between(LocalDate.of(1980, 1, 1), LocalDate.of(2027, 3, 1));
    note.writeInt(first << 17).writeInt((first + 1) << 17);
    String text = "file3:" + Base64.getUrlEncoder().encodeToString(note.toArray());
    for (int bank = 0; bank < 2; bank++) {
      banks.ledger(bank).carryOver().stream(new Load("old", text, 0, 0, List.of()));
    }
  }

  private void assertKnown(String options, String columns, String... rows) {
    assertRefused(file(WITH_IDS + columns, rows), options, "loaded from /old.csv");
  }

  @Test
  void itIsKnownWhateverIsNowMadeOfItsRows() {
    assertKnown("--as-new", ",status", FIRST + ",failed", MIDDLE + ",settled", LAST + ",pending");
    assertKnown("--as-new", "", FIRST, MIDDLE, AFTERNOON, LAST, MIDDLE);
    assertKnown("--as-new", "", MIDDLE, LAST, AFTERNOON);
    assertKnown("--as-new --minus debit", "", "b,3,a,3,7,2027-03-02,T3");
    assertKnown("--bank b", "", FIRST, MIDDLE, LAST);
  }

  @Test
  void aChangeoverMustComeAfterIt() {
    assertKnown("--changeover 2027-03-02 --load-id tonight", "", FIRST, MIDDLE, LAST, AFTERNOON);
    load(file(WITH_IDS, AFTERNOON), "--changeover 2027-03-02");
    Path grown = file(WITH_IDS, FIRST, MIDDLE, LAST, "a,3,b,3,7,2027-03-03,T5");
    load(grown, "--changeover 2027-03-03");
    assertSaved(2, "8");
  }

  @Test
  void aStandingOrderIsNoneOfItsRows() {
    load(file(WITH_IDS, "a,3,b,3,7,2027-04-02,T9"), "--as-new");
    assertSaved(1, "7");
  }
}
