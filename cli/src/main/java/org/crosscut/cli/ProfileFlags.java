package org.crosscut.cli;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a source declares: a profile's file, and an option for each of its fields. */
final class ProfileFlags {
  @Option(
      names = "--profile",
      paramLabel = "FILE",
      description = "The source's declarations, as JSON. 'inspect --draft' writes one.")
  private @Nullable Path file;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN=NAME",
      description =
          "The file's names for from_bank, from_account, to_bank, to_account, amount, currency,"
              + " direction, transaction_id, booking_date, version, status and operation. An empty"
              + " name says that there is none.")
  private Map<Column, String> columns = new HashMap<>();

  @Option(
      names = "--id-scope",
      split = ",",
      paramLabel = "day|account|source",
      description = "Ids are unique only within a day, a payer's account or this source.")
  private Set<Profile.Scope> idScope = new HashSet<>();

  @Option(
      names = "--row-key",
      split = ",",
      paramLabel = "NAME",
      description = "The rows are changes of a table, and these columns are its primary key.")
  private Set<String> rowKey = new HashSet<>();

  @Option(
      names = "--sequence",
      paramLabel = "N",
      description =
          "With --row-key: the number of this export, if no column orders its changes. 0 is a first"
              + " snapshot.")
  private @Nullable Long sequence;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "Of booking dates, such as dd/MM/yyyy.")
  private @Nullable String dateFormat;

  @Option(
      names = "--statuses",
      split = ",",
      paramLabel = "VALUE=MEANING",
      description =
          "What a status, flag or operation says of its row: payment, none, update, delete or"
              + " ignore. COLUMN:VALUE is for one column only.")
  private Map<String, Profile.Says> statuses = new HashMap<>();

  @Option(
      names = "--minus",
      paramLabel = "reversal|out|debit",
      description =
          "A minus takes back a payment; or only marks money out; or does, and rows without one"
              + " are money that came in to from_account.")
  private Profile.@Nullable Minus minus;

  @Option(
      names = "--credits",
      paramLabel = "incoming|signed|negative|reversals|payments",
      description =
          "What rows marked as credits are: money from to_account ('signed' if debits have a minus,"
              + " 'negative' if credits do), reversals, or payments like the rest.")
  private Profile.@Nullable Credits credits;

  @Option(
      names = "--bank-names",
      split = ",",
      paramLabel = "NAME=MEMBER",
      description = "Other names for members, such as their BICs. NAME=outsider is a non-member.")
  private Map<String, String> bankNames = new HashMap<>();

  @Option(
      names = "--iban-banks",
      split = ",",
      paramLabel = "START=MEMBER",
      description =
          "Where no bank is named: whose IBANs have this country and bank code, such as NLINGB.")
  private Map<String, String> ibanBanks = new HashMap<>();

  @Option(
      names = "--outsiders",
      description = "Keep payments with non-members, as their account's totals. They add no edge.")
  private boolean outsiders;

  @Option(
      names = "--disjoint-from",
      split = ",",
      paramLabel = "SOURCE",
      description = "Sources that never have a transfer that this one has.")
  private Set<String> disjointFrom = new HashSet<>();

  @Option(
      names = "--changeover",
      paramLabel = "YYYY-MM-DD",
      description = "This source takes over from this booking day. Earlier rows are left out.")
  private @Nullable LocalDate changeover;

  @Option(
      names = "--skip",
      split = ",",
      paramLabel = "KIND",
      description =
          "Count and leave out rows: 'incomplete' ones have an empty field, 'placeholders' an"
              + " account such as NULL, 'credits' are marked so, and 'legs' are credits whose debit"
              + " is in the file too.")
  private Set<Profile.Skip> skip = new HashSet<>();

  @Option(
      names = "--literal-ids",
      description = "Take ids such as NULL, 12345.0, 1.2E+15 or =\"007\" exactly as they are.")
  private boolean literalIds;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark, for amounts such as 1,234.")
  private Profile.@Nullable DecimalMark decimal;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of text without a byte-order mark. Default: UTF-8.")
  private @Nullable Charset encoding;

  /** Whether a whole profile is given. */
  boolean replaces() {
    return file != null;
  }

  Profile profile() {
    Profile base = file == null ? Profile.NONE : read(file);
    try {
      return base.with(
          new Profile(
              columns,
              idScope,
              rowKey,
              sequence,
              dateFormat,
              statuses,
              credits,
              minus,
              bankNames,
              ibanBanks,
              outsiders,
              disjointFrom,
              changeover,
              skip,
              literalIds,
              decimal,
              encoding));
    } catch (IllegalArgumentException bad) {
      throw new Failure(bad.getMessage() + ".");
    }
  }

  private static Profile read(Path file) {
    try {
      return Profile.parse(Files.readString(file).replace("\uFEFF", ""));
    } catch (IOException unreadable) {
      throw new Failure(file + " does not exist, or is no UTF-8 text that can be read.");
    } catch (IllegalArgumentException bad) {
      throw new Failure(file + ": " + bad.getMessage() + ".");
    }
  }
}
