package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.rows.Profile;
import org.junit.jupiter.api.Test;

/** Change streams as their databases write them. */
class ChangeFeedsTest extends Loading {
  private static final String OP = WITH_IDS + ",op";
  private static final String DELTA = WITH_IDS + ",_change_type,_commit_version";

  private static String row(int amount, String id, String rest) {
    return "a,x,b,y,%d,2027-03-01,%s,%s".formatted(amount, id, rest);
  }

  private void post(String columns, String... rows) {
    String csv = PlainLines.HEADER + columns + "\n" + String.join("\n", rows);
    banks.post(0, String.valueOf(csv.hashCode()), csv);
  }

  @Test
  void whatACommitLeavesStandingBeatsItsDeleteInEitherOrder() {
    List<List<String>> feeds =
        List.of(
            List.of(DELTA, "insert,1", "delete,2", "insert,2"),
            List.of(
                WITH_IDS + ",METADATA$ACTION,METADATA$ISUPDATE",
                "INSERT,false",
                "DELETE,true",
                "INSERT,true"),
            List.of(WITH_IDS + ",METADATA$ACTION", "INSERT", "DELETE", "INSERT"));
    int ids = 0;
    for (List<String> feed : feeds) {
      for (int way = 0; way < 4; way++) {
        String id = "T" + ++ids;
        load(file(feed.get(0), row(10, id, feed.get(1))));
        String[] rows = {row(10, id, feed.get(2)), row(11, id, feed.get(3))};
        Collections.rotate(Arrays.asList(rows), way);
        if (way < 2) {
          load(file(feed.get(0), rows));
        } else {
          post(feed.get(0), rows);
        }
        assertSaved(ids, String.valueOf(11 * ids));
      }
    }
  }

  @Test
  void aRowStartsAnewAfterItsDeleteOrWithASnapshot() {
    load(file(OP, row(1, "T1", "c")));
    Path changes =
        file(OP, row(1, "T1", "d"), row(2, "T1", "c"), row(3, "T2", "c"), row(4, "T2", "r"));
    load(changes);
    load(changes);
    assertSaved(2, "6");
    assertRefused(file(OP, row(5, "T3", "c"), row(6, "T3", "c")), "", "has the id of line 2");
  }

  @Test
  void changesWhoseOrderIsUnknownAreRefused() throws IOException {
    String[] rows = {row(1, "T", "update_postimage"), row(2, "T", "delete")};
    assertRefused(file(WITH_IDS + ",_change_type", rows), "", "which change came last");
    Path newestFirst =
        file(OP + ",updated_at", row(3, "T", "u,2027-03-03"), row(2, "T", "u,2027-03-02"));
    assertRefused(newestFirst, "", "version=updated_at");
    Path parts = Files.createDirectory(folder.resolve("parts"));
    Files.move(file(OP, row(9, "T", "u")), parts.resolve("data_9.csv"));
    Files.move(file(OP, row(10, "T", "u")), parts.resolve("data_10.csv"));
    follow(parts, "--columns version=");
    assertSaved(1, "10");
    for (int day : new int[] {8, 11}) {
      Path partition = Files.createDirectories(folder.resolve("days/day=" + day));
      Files.move(file(OP, row(day, "T", "u")), partition.resolve("part-0.csv"));
    }
    load(folder.resolve("days"));
    assertSaved(1, "11");
  }

  @Test
  void aDeleteWithOnlyItsKeyIsNeverLeftOut() {
    load(file(OP, row(1, "T", "c")));
    assertRefused(file(OP, ",,,,,,T,d"), "--skip incomplete", "REPLICA IDENTITY");
    Map<String, String> skipping =
        Map.of("Profile", URLEncoder.encode("{\"skip\":[\"incomplete\"]}", UTF_8));
    assertThrows(
        BadBatch.class,
        () -> banks.post(0, "k", PlainLines.HEADER + OP + "\n,,,,,,T,d\n", skipping));
  }

  @Test
  void aValueThatIsDeclaredForOneColumnLeavesTheOthersAlone() {
    load(
        file(
            WITH_IDS + ",cdc_op,is_settled",
            row(1, "T1", "2,1"),
            row(2, "T2", "2,1"),
            row(2, "T2", "1,1")),
        "--statuses 1=delete,2=payment");
    load(
        file(OP + ",status", row(4, "T3", "c,S"), row(8, "T4", "c,C")),
        "--statuses S=payment,C=none");
    assertSaved(2, "5");
  }

  @Test
  void deletesUnderOtherNamesAreAppliedOrAskedAbout() {
    for (String feed :
        List.of(
            "SYS_CHANGE_OPERATION,I,D",
            "header__operation,INSERT,DELETE",
            "_ab_cdc_deleted_at,,2027-03-02")) {
      String[] words = feed.split(",");
      load(file(WITH_IDS + "," + words[0], row(1, words[0], words[1])));
      assertSaved(1, "1");
      load(file(WITH_IDS + "," + words[0], row(1, words[0], words[2])));
    }
    follow(
        file(WITH_IDS + ",what", row(1, "T", "INSERT"), row(1, "T", "DELETE")),
        "--columns operation=what");
    assertSaved(0, "0");
  }

  @Test
  void anUpdateOfTheSignOrThePayerLeavesNoOldRow() {
    String turned = "b,y,a,x,30,2027-03-01,T2,";
    load(file(OP, row(500, "T0", "c"), row(-1, "T1", "c"), row(30, "T2", "c")));
    assertRefused(file(OP, row(2, "T1", "u")), "", "the other sign");
    assertRefused(file(OP, turned + "u"), "", "another payer");
    String[] images = {row(-1, "T1", "update_preimage,2"), row(2, "T1", "update_postimage,2")};
    assertThrows(BadBatch.class, () -> post(DELTA, images));
    load(
        file(
            DELTA,
            turned + "update_postimage,2",
            images[0],
            images[1],
            row(30, "T2", "update_preimage,2")));
    assertSaved(3, "532");
  }

  @Test
  void aCorrectionToZeroDoesNotChooseBetweenAPaymentAndItsReversal() {
    assertRefused(
        file(OP, row(50, "T", "c"), row(-2, "T", "c"), row(0, "T", "u")), "", "amount of 0");
  }

  @Test
  void debitsAndCreditsAreNoDeletesAndCreates() {
    assertRefused(file(OP, row(1, "T1", "D"), row(2, "T2", "C")), "", "does not plainly say");
    Path debits = file(WITH_IDS + ",op_type", row(1, "T1", "D"));
    assertRefused(debits, "", "operation=,direction=op_type");
    load(debits, "--columns operation=,direction=op_type");
    assertSaved(1, "1");
    load(file(OP, row(1, "T1", "D")));
    assertSaved(0, "0");
  }

  @Test
  void neitherVersionsNorOtherLettersMakeDeletesOfDebits() {
    String debit = row(1, "T1", "D,1");
    for (String other : List.of(row(2, "T1", "D,2"), row(2, "T2", "I,1"), row(2, "T2", "R,1"))) {
      assertRefused(file(OP + ",version", debit, other), "", "may be debits");
    }
    load(file(OP + ",version", row(1, "T1", "D,2"), row(1, "T1", "I,1"), row(2, "T2", "D,1")));
    assertSaved(0, "0");
  }

  @Test
  void hoursWithNoHalfOfTheDayAreNotMidnight() {
    Path file =
        file(OP + ",version", row(5, "T", "u,2027-03-01T11:30"), row(9, "T", "u,2027-03-01T09:15"));
    Profile slip = Profile.parse("{\"date_format\": \"yyyy-MM-dd'T'hh:mm\"}");
    banks.ingest(file, InputOptions.of(slip), "", Doubts.REFUSE, "core", _ -> {});
    assertSaved(1, "5");
  }
}
