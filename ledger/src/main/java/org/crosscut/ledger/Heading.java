package org.crosscut.ledger;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What follows from a batch's header and its sender's profiles alone. A feed repeats them, and
 * working them out costs as much as reading a hundred rows, so the last one is kept.
 */
final class Heading {
  /** Under these, five columns mean nothing but what they say. */
  private static final List<Profile> PLAIN_PROFILES =
      List.of(Profile.NONE, Terms.LITERAL_IDS, BatchParser.OF_FILES.with(Terms.LITERAL_IDS));

  private static volatile @Nullable Heading last;

  final Profile profile;
  final Layout layout;
  final String currency;
  final int neededFields;
  final boolean hasPlainProfile;

  /** See {@link Layout#lackOfKey}. */
  final String lackOfKey;

  private final long line;
  private final Profile stored;
  private final Profile declared;

  private Heading(List<String> header, long line, Profile stored, Profile declared) {
    this.line = line;
    this.stored = stored;
    this.declared = declared;
    profile = stored.with(declared);
    layout = new Layout(header, line, profile, Medium.BATCH, true);
    currency = layout.currencyOfHeading();
    neededFields =
        1
            + EnumSet.range(Column.FROM_BANK, Column.AMOUNT).stream()
                .mapToInt(layout::field)
                .filter(field -> field < header.size())
                .reduce(0, Math::max);
    lackOfKey = layout.lackOfKey();
    hasPlainProfile = PLAIN_PROFILES.contains(profile);
  }

  static Heading of(List<String> header, long line, Profile stored, Profile declared) {
    Heading known = last;
    if (known == null
        || known.line != line
        || !Objects.equals(known.stored, stored)
        || !Objects.equals(known.declared, declared)
        || !known.layout.header().equals(header)) {
      known = new Heading(header, line, stored, declared);
      last = known;
    }
    return known;
  }
}
