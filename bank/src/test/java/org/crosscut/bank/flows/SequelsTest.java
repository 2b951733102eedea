package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SequelsTest {
  /** Judging each link for each question would take ten billion steps. */
  @Test
  void manyQuestionsAboutOneMerchantShareTheReadingOfItsLinks() {
    List<Dealing> links = IntStream.range(0, 500_000).mapToObj(SequelsTest::link).toList();
    List<Dealing> asked = links.subList(0, 20_000);
    List<Sequels> found =
        Sequels.find(
            (_, visitor) -> links.forEach(link -> visitor.accept(link, true)),
            asked,
            16,
            true,
            _ -> true);
    for (int i = 0; i < asked.size(); i++) {
      Dealing from = asked.get(i);
      List<Dealing> next = found.get(i).links();
      assertEquals(17, next.size());
      assertFalse(
          next.stream()
              .anyMatch(
                  one -> one.other() == from.other() || one.isIncoming() == from.isIncoming()));
    }
  }

  /** Each customer pays, and is refunded the next day. */
  private static Dealing link(int number) {
    int date = number % 2;
    int other = number / 2;
    return new Dealing(
        0,
        date == 0,
        1,
        other,
        other,
        date,
        new Dealing.Bulk(date, date),
        Sizes.of(60),
        new byte[0]);
  }
}
