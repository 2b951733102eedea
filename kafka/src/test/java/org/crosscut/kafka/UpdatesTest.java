package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.kafka.OnABroker.json;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A Snowflake stream has no versions, and a commit's images come in any order. */
class UpdatesTest {
  private static final Set<Integer> A_DEAD_LETTER = Set.of(0);

  private static String image(String action, int amount) {
    return json(
        "'tx_id':'t','amount':%d,'METADATA$ACTION':'%s','METADATA$ISUPDATE':true"
            .formatted(amount, action));
  }

  private static List<String> update(int from, int to) {
    return List.of(image("DELETE", from), image("INSERT", to));
  }

  private static int amountOf(Item item) {
    return item.row == null ? 0 : Integer.parseInt(item.row.valueOf("AMOUNT"));
  }

  private static RecordReader reader() {
    var reading =
        new FeedSettings.Reading("default", Profile.NONE, null, List.of(), false, Unchecked.REFUSE);
    return new RecordReader(Rules.of(Profile.NONE, reading, List.of("a")), reading, "a");
  }

  /** The amounts that stand after the commits, each of which is shuffled. */
  private static Set<Integer> apply(Set<Integer> saved, List<List<String>> commits, Random random) {
    Map<Integer, Integer> bySign = new HashMap<>();
    saved.forEach(amount -> bySign.put(Integer.signum(amount), amount));
    RecordReader reader = reader();
    Updates updates = new Updates();
    List<Item> items = new ArrayList<>();
    for (List<String> commit : commits) {
      List<String> values = new ArrayList<>(commit);
      Collections.shuffle(values, random);
      for (String value : values) {
        Item item =
            reader.read(
                new ConsumerRecord<>("t", 0, items.size(), new byte[0], value.getBytes(UTF_8)));
        updates.see(item, random.nextBoolean() ? items : List.of());
        items.add(item);
      }
    }
    for (Item item : items) {
      if (item.problem != null) return A_DEAD_LETTER;
      item.renamed.forEach(delete -> bySign.remove(Integer.signum(amountOf(delete))));
      if (item.row != null) bySign.put(Integer.signum(amountOf(item)), amountOf(item));
    }
    return Set.copyOf(bySign.values());
  }

  @Test
  void noUpdateOfAPaymentOrItsRefundDeletesTheOther() {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      int[] amounts = {100, -30};
      boolean mayBeInDoubt = false;
      List<List<String>> commits = new ArrayList<>();
      for (int left = 5; left > 0; left--) {
        List<String> commit = new ArrayList<>();
        boolean someStay = false;
        for (int row = 0; row < 2; row++) {
          if (random.nextBoolean()) continue;
          int step = random.nextInt(4);
          someStay |= step == 0;
          commit.addAll(update(amounts[row], amounts[row] + step));
          amounts[row] += step;
        }
        mayBeInDoubt |= someStay && commit.size() == 4;
        commits.add(commit);
      }
      Set<Integer> got = apply(Set.of(100, -30), commits, random);
      if (!mayBeInDoubt || !got.equals(A_DEAD_LETTER)) {
        assertEquals(Set.of(amounts[0], amounts[1]), got, commits::toString);
      }
    }
  }

  @Test
  @KnownBug("with no versions, these are also the images of two rows that one commit updates")
  void aSignMayChangeAndChangeBack() {
    for (int seed = 0; seed < 20; seed++) {
      var commits = List.of(update(100, -100), update(-100, 100));
      assertEquals(Set.of(100), apply(Set.of(100), commits, new Random(seed * 7919L)));
    }
  }

  @Test
  @KnownBug("a topic's reader does not know that the bank will skip the delete before the insert")
  void aSecondPaymentStaysAnInsertAfterAPendingRowsDelete() {
    assertSentAsRead(
        "'tx_id':'t','amount':%s,'status':'%s','__op':'%s'",
        "5,pending,c 5,booked,c 5,pending,d 7,booked,c");
  }

  @Test
  void aSecondOverwritesInsertStaysOneInAStreamOfNetEffects() {
    assertSentAsRead(
        "'tx_id':'t','amount':%s,'METADATA$ACTION':'%s','METADATA$ROW_ID':'%s'",
        "5,INSERT,A 6,INSERT,B 5,DELETE,A 7,INSERT,C 6,DELETE,B");
  }

  private static void assertSentAsRead(String fields, String steps) {
    RecordReader reader = reader();
    Updates updates = new Updates();
    int offset = 0;
    for (String step : steps.split(" ")) {
      byte[] value = json(fields.formatted((Object[]) step.split(","))).getBytes(UTF_8);
      Item item = reader.read(new ConsumerRecord<>("t", 0, offset++, new byte[0], value));
      var asRead = item.row;
      assertNotNull(asRead);
      updates.see(item, List.of());
      assertEquals(asRead, item.row);
    }
  }

  @Test
  void aRowThatIsInsertedAgainMayThenChangeItsSign() {
    List<List<String>> commits = new ArrayList<>();
    for (String step : "100,3 110,4 110,1 120,2 120,3 -120,4".split(" ")) {
      String fields = "'tx_id':'t','amount':" + step.replace(",", ",'__$operation':");
      commits.add(List.of(json(fields)));
    }
    assertEquals(Set.of(-120), apply(Set.of(100), commits, new Random(3)));
  }

  @Test
  void aRowWhoseSignChangesNeverStandsTwice() {
    Random random = new Random(2);
    for (int round = 0; round < 1000; round++) {
      int amount = 100;
      int flips = 0;
      List<List<String>> commits = new ArrayList<>();
      for (int left = 5; left > 0; left--) {
        int next = random.nextInt(3) == 0 ? -amount : amount + random.nextInt(2);
        flips += next == -amount ? 1 : 0;
        commits.add(update(amount, next));
        amount = next;
      }
      Set<Integer> got = apply(Set.of(100), commits, random);
      assertTrue(
          got.equals(Set.of(amount)) || (flips > 1 && got.equals(A_DEAD_LETTER)),
          () -> got + " after " + commits);
    }
  }
}
