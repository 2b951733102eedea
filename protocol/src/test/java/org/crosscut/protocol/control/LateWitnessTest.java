package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A bank's watermark is judged alike whether it comes before or after the tenure's own doubt. */
class LateWitnessTest {
  private static final int HUB = HubSite.HUB.site();
  private static final long OLDER = 4;
  private static final BankEvent.Doubted SECOND = new BankEvent.Doubted(null, "second copy");
  private static final BankState ACCEPTED =
      BankState.EMPTY
          .apply(new BankEvent.Doubted(null, "first copy"), "a")
          .apply(new BankEvent.LossAccepted(0), "a");

  @Test
  void oneFromDuringAnAcceptedLossShowsNoNewOne() {
    assertEquals(
        Optional.empty(), heardLate(Optional.ofNullable(ACCEPTED.loss()).orElseThrow().id()));
  }

  @Test
  void norDoesOneFromBeforeThatLossWasWhollyLogged() {
    assertEquals(Optional.empty(), heardLate(OLDER));
  }

  @Test
  void oneFromDuringAnUnknownLossDoes() {
    assertEquals(Optional.of(new BankEvent.Lost("2")), heardLate(2));
  }

  private static Optional<BankEvent> heardLate(long openLoss) {
    Fake fake = new Fake();
    Witness witness = new Witness(fake, fake, (_, _) -> {});
    witness.hear(HUB, new Signal.Mark("", true), 0);
    witness.compare(ACCEPTED, HUB, 0);
    BankState doubting = ACCEPTED.apply(witness.loss(ACCEPTED).orElseThrow(), "a");
    witness.hear(1, new Signal.Mark(String.valueOf(openLoss), true), 1);
    witness.compare(doubting, HUB, 1);
    return witness.loss(doubting);
  }

  /** A watermark is the id of the loss that was open. */
  private static final class Fake implements Witness.Marks, Witness.Book {
    @Override
    public String seal(BankState.@Nullable Loss last) {
      return "0";
    }

    @Override
    public Optional<Witness.Told> read(String sealed, BankState.Loss last) {
      return Optional.of(new Witness.Told(0, Long.parseLong(sealed) == OLDER));
    }

    @Override
    public Optional<Boolean> holds(String sealed, long knownLoss) {
      return Optional.of(Long.parseLong(sealed) == knownLoss);
    }

    @Override
    public Optional<BankEvent.Doubted> doubt(String sealed) {
      return Optional.of(SECOND);
    }

    @Override
    public void settle() {}

    @Override
    public void keep(int bank, String sealed) {}

    @Override
    public String kept(int bank) {
      return "";
    }

    @Override
    public void keepCurrency(String code) {}

    @Override
    public String currency() {
      return "";
    }
  }
}
