package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.client.Failure;
import org.crosscut.kafka.FeedSettings.Reading;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that is declared about a feed's records at one time.
 *
 * @param meaning a digest of what makes a record one transfer rather than another
 * @param admission a digest of what says which banks' and sources' records are taken
 * @param banks all that ever were members, in the order of their joining
 */
record Rules(Profile profile, String meaning, String admission, List<String> banks) {
  /**
   * @throws Failure if no topic can be read by them
   */
  static Rules of(Profile stored, Reading reading, List<String> banks) {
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
    if (all.sequence() != null) {
      throw new Failure("--sequence numbers a file. A topic's changes have their own, or offsets.");
    }
    // With no key, the digest is that which release 0.6 has recorded.
    String source = all.rowKey().isEmpty() ? reading.source() : reading.source() + all.rowKey();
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
            source),
        digest(all.bankNames(), all.ibanBanks(), all.outsiders()),
        banks);
  }

  /** What to add to the profile, so that only the first so many banks are members. */
  Profile withOnly(int members) {
    if (members >= banks.size()) return Profile.NONE;
    List<String> later = banks.subList(members, banks.size());
    Map<String, String> names = new TreeMap<>();
    later.forEach(bank -> names.put(bank, bank));
    names.putAll(profile.bankNames());
    Map<String, String> ibans = new TreeMap<>(profile.ibanBanks());
    for (Map<String, String> each : List.of(names, ibans)) {
      each.values().retainAll(later);
      each.replaceAll((_, _) -> BankNames.OUTSIDER);
    }
    return Profile.parse(
        JsonMapper.shared().writeValueAsString(Map.of("bank_names", names, "iban_banks", ibans)));
  }

  private static String digest(@Nullable Object... parts) {
    return Position.digest(Arrays.toString(parts).getBytes(UTF_8));
  }
}
