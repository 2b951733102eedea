package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of three banks. */
class CurrencyUmpireTest implements Witness.Book {
  private static final long LATE = 10 * CurrencyUmpire.CLAIM_MILLIS;

  private final Map<Integer, String> book = new HashMap<>();
  private String currency = "";
  private CurrencyUmpire umpire =
      new CurrencyUmpire(new Circle(Membership.configured(List.of("a", "b", "c"))), 0);

  @Test
  void waitsForAllBanksOrAWhileAndThenGivesAllTheSameAnswer() {
    assertEquals("", ask(0, null, "EUR", 0));
    assertEquals("EUR", ask(0, null, "EUR", LATE));
    assertEquals("EUR", ask(1, null, "USD", LATE));
    assertEquals("EUR", ask(2, null, "JPY", LATE));
  }

  @Test
  void aNewLeaderKnowsTheCurrencyOfABankThatItCannotHear() {
    ask(0, "EUR", null, 0);
    umpire = new CurrencyUmpire(new Circle(Membership.configured(List.of("a", "b", "c"))), 0);
    assertEquals("EUR", ask(1, null, "USD", LATE));
  }

  @Test
  void banksThatHaveAllBeenEmptiedMayTakeAnother() {
    assertEquals("EUR", ask(0, null, "EUR", LATE));
    ask(0, "EUR", null, LATE);
    ask(0, null, null, LATE);
    ask(1, null, null, LATE);
    assertEquals("USD", ask(2, null, "USD", LATE));
  }

  private String ask(int bank, @Nullable String kept, @Nullable String wanted, long nowMillis) {
    return umpire
        .hear(bank, new Signal.Claim(kept, wanted), this, nowMillis)
        .map(Signal.Claim::kept)
        .orElse("");
  }

  @Override
  public void keepCurrency(String code) {
    currency = code;
  }

  @Override
  public String currency() {
    return currency;
  }

  @Override
  public void keep(int site, String text) {
    book.put(site, text);
  }

  @Override
  public String kept(int site) {
    return book.getOrDefault(site, "");
  }
}
