package org.crosscut.client.input;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Profile.Minus;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about files that cannot speak for themselves.
 *
 * @param profile what holds for all files of their source
 * @param bank the bank whose own export a single file is
 * @param rates what one unit of each currency is worth
 * @param correct whether a row replaces an earlier one with its id that says something else
 */
public record InputOptions(
    Profile profile, @Nullable String bank, Map<String, BigDecimal> rates, boolean correct) {

  /** Says nothing, so anything ambiguous is refused. */
  public static final InputOptions DEFAULT = of(Profile.NONE);

  public static InputOptions of(Profile profile) {
    return new InputOptions(profile, null, Map.of(), false);
  }

  /** The same, on top of what a bank has stored for the source. */
  InputOptions over(Profile stored) {
    return new InputOptions(stored.with(profile), bank, rates, correct);
  }

  InputOptions withMinusAsReversal() {
    return new InputOptions(
        profile.with(Profile.parse("{\"minus\": \"reversal\"}")), bank, rates, correct);
  }

  Charset encoding() {
    return Objects.requireNonNullElse(profile.encoding(), StandardCharsets.UTF_8);
  }

  /** Whether a {@linkplain PlainLines plain} file's lines mean just what they say. */
  boolean leavesPlainLines() {
    return profile.columns().values().stream().allMatch(String::isEmpty)
        && profile.bankNames().isEmpty()
        && profile.decimal() != DecimalMark.COMMA
        && profile.changeover() == null
        && profile.idScope().isEmpty()
        && profile.rowKey().isEmpty()
        && profile.sequence() == null
        && (profile.minus() == null || profile.minus() == Minus.REVERSAL)
        && profile.credits() != Credits.SIGNED
        && profile.credits() != Credits.NEGATIVE
        && rates.isEmpty()
        && encoding().equals(StandardCharsets.UTF_8);
  }
}
