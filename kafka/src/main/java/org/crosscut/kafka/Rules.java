package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.crosscut.client.Failure;
import org.crosscut.kafka.FeedSettings.Reading;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;

/**
 * All that is declared about a feed's records at one time.
 *
 * @param meaning a digest of what makes a record one transfer rather than another
 * @param admission a digest of what says which banks' and sources' records are taken
 */
record Rules(Profile profile, String meaning, String admission) {
  /**
   * @throws Failure if no topic can be read by them
   */
  static Rules of(Profile stored, Reading reading) {
    Profile all = stored.with(reading.declared());
    if (all.skip().contains(Skip.LEGS) && !all.skip().contains(Skip.CREDITS)) {
      throw new Failure(
          "--skip legs needs a whole file, in which to find each credit's debit. If the topic has"
              + " every payment's debit, use --skip credits. If the source's profile skips legs,"
              + " give the topic a --source of its own.");
    }
    if (!Objects.requireNonNullElse(reading.declared().encoding(), UTF_8).equals(UTF_8)) {
      throw new Failure("--encoding is for files. A topic's records must be in UTF-8.");
    }
    return new Rules(
        all,
        digest(
            all.columns(),
            all.idScope(),
            all.dateFormat(),
            all.statuses(),
            all.credits(),
            Objects.requireNonNullElse(all.minus(), Minus.REVERSAL),
            Objects.requireNonNullElse(all.decimal(), DecimalMark.POINT),
            all.changeover(),
            all.skip(),
            all.literalIds(),
            reading.header(),
            reading.correct(),
            reading.source()),
        digest(all.bankNames(), all.ibanBanks(), all.outsiders()));
  }

  private static String digest(@Nullable Object... parts) {
    return Position.digest(Arrays.toString(parts).getBytes(UTF_8));
  }
}
