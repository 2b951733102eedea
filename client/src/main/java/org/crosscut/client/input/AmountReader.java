package org.crosscut.client.input;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.Objects;
import java.util.function.Supplier;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.WrittenAmount;
import org.jspecify.annotations.Nullable;

/**
 * Turns one file's amounts, as people write them, into plain decimals.
 *
 * <p>Unless the user names the decimal mark, each amount must speak for itself and the file must
 * agree with itself. 1,234 never does. 1.234 is the plain form and is read so, but is refused if
 * the file uses decimal commas elsewhere, or is not separated by commas and never shows its mark.
 */
final class AmountReader {
  private static final String SETTLE = " Say which with --decimal point or --decimal comma.";

  private final @Nullable DecimalMark stated;
  private final boolean suspectComma;
  private final Supplier<String> place;
  private @Nullable String pointSeen;
  private @Nullable String commaSeen;
  private @Nullable String pointAssumed;
  private String unit = "";

  AmountReader(@Nullable DecimalMark stated, boolean suspectComma, Supplier<String> place) {
    this.stated = stated;
    this.suspectComma = suspectComma;
    this.place = place;
  }

  /** The plain form of {@code text}. */
  String read(String text) {
    unit = "";
    boolean pointIsSettled = stated == DecimalMark.POINT || pointSeen != null;
    return WrittenAmount.isPlain(text, pointIsSettled) ? text : undress(text);
  }

  /** The same for a row that is left out, which settles nothing. Null if it is unclear. */
  @Nullable String ifClear(String text) {
    WrittenAmount written = WrittenAmount.of(text);
    if (written == null) return null;
    boolean comma =
        stated == null
            ? commaSeen != null || written.withPoint() == null
            : stated == DecimalMark.COMMA;
    String plain = comma ? written.withComma() : written.withPoint();
    return plain == null || Intake.amountProblem(plain).isPresent() ? null : plain;
  }

  /** The currency sign or code written with the last amount, or "". */
  String unit() {
    return unit;
  }

  /** Refuses what only the end of the file could have settled. */
  void finish() {
    if (suspectComma && pointAssumed != null && pointSeen == null) {
      throw new BadInput(
          "in the amount %s the point may mark decimals or thousands.%s"
              .formatted(pointAssumed, SETTLE));
    }
  }

  private String undress(String text) {
    WrittenAmount written = WrittenAmount.of(text);
    if (written == null) {
      throw notANumber(text);
    }
    unit = written.unit();
    String point = written.withPoint();
    String comma = written.withComma();
    if (stated == null) {
      if (point != null && comma != null && text.contains(",")) {
        throw new BadInput(
            "in the amount " + show(text) + " the comma may mark decimals or thousands." + SETTLE);
      }
      remember(text, point != null, comma != null, !Objects.equals(point, comma));
    }
    String plain = stated == DecimalMark.COMMA || (stated == null && point == null) ? comma : point;
    if (plain == null) {
      throw new BadInput("the amount " + show(text) + " contradicts the --decimal given.");
    }
    return plain;
  }

  private void remember(String text, boolean asPoint, boolean asComma, boolean differ) {
    if (!asComma && pointSeen == null) {
      pointSeen = located(text);
    } else if (!asPoint && commaSeen == null) {
      commaSeen = located(text);
    } else if (asPoint && asComma && differ && pointAssumed == null) {
      pointAssumed = located(text);
    }
    if (commaSeen != null && pointSeen != null) {
      throw new BadInput(
          "the amount %s has a decimal point, but %s a decimal comma. Save them all one way."
              .formatted(pointSeen, commaSeen));
    }
    if (commaSeen != null && pointAssumed != null) {
      throw new BadInput(
          "in the amount %s the point may mark decimals or, as %s suggests, thousands.%s"
              .formatted(pointAssumed, commaSeen, SETTLE));
    }
  }

  private String located(String text) {
    return show(text) + " (" + place.get() + ")";
  }

  static BadInput notANumber(String text) {
    return new BadInput("the amount " + show(text) + " is not a number.");
  }
}
