package org.crosscut.client.ingest;

import org.crosscut.ledger.DayCount;
import org.crosscut.ledger.Refusal;

/** Words why a bank would not take a file, with the options that settle it. */
final class Advice {
  private Advice() {}

  /** The bank's own words say what is in doubt about a change, or about its stream's id. */
  static String ofChange(Refusal refusal, String bank) {
    return refusal.cause().equals(Refusal.OTHER_WAY)
        ? otherWay(refusal, bank)
        : bank + " refused it: " + refusal.inOptions() + ".";
  }

  static String of(Refusal refusal, String bank) {
    if (refusal.way().equals(Refusal.OF_CHANGES)) return ofChange(refusal, bank);
    return switch (refusal.cause()) {
      case Refusal.CONFLICT ->
          ("%s has saved this id with other accounts, or another amount, day or status. If this row"
                  + " corrects that one, add --correct. If it is another transfer, say within what ids are"
                  + " unique: --id-scope day or --id-scope account, or, if each source has its own,"
                  + " --source NAME --id-scope source. If this file is the older one, and the row's"
                  + " status has changed since, leave such rows out with --statuses STATUS=ignore.")
              .formatted(bank);
      case Refusal.HORIZON ->
          ("%s has forgotten the names of its oldest transfers%s, so it cannot tell whether it has"
                  + " this row. Add such rows with --as-new, or leave them out with --resume.")
              .formatted(
                  bank, isDated(refusal.day()) ? ", up to " + refusal.day() + " at least" : "");
      case Refusal.RENAMED ->
          ("%s has a receipt with this id, payee and amount from another payer. If this row replaces"
                  + " it, first load that one as cancelled, with --correct. If it stands beside it, add --as-new.")
              .formatted(bank);
      case Refusal.ORDER ->
          ("another load has changed this id since %s was restored, and no version says which is"
                  + " newer. Load all files since the backup again with --resume, in their first order,"
                  + " up to the very latest. Keep each one's other options, such as --correct.")
              .formatted(bank);
      case Refusal.OTHER_WAY -> otherWay(refusal, bank);
      default -> bank + " refused it: " + refusal.detail().replaceFirst("^line \\d+: ", "") + ".";
    };
  }

  private static String otherWay(Refusal refusal, String bank) {
    String changeover =
        isDated(refusal.day())
            ? " If those end before some booking day, give it as --changeover YYYY-MM-DD, and this"
                + " file's earlier rows are left out."
            : "";
    String disjoint =
        " If this file's source never has a transfer that %s has, add --source NAME --disjoint-from %1$s."
            .formatted(refusal.source());
    return ("%s may have this transfer already, among rows that %s. Those cannot be compared with"
            + " this file's.%s%s If you know that it has none of this file's transfers, add --as-new.")
        .formatted(bank, describe(refusal.way()), changeover, disjoint);
  }

  private static String describe(String way) {
    return switch (way) {
      case "keys" -> "were posted with no ids";
      case "dated_rows" -> "came in a file with booking dates and no ids";
      case "undated_rows" -> "came in a file with no booking dates or ids";
      case "earlier_release" -> "an earlier release saved";
      default ->
          way.contains(" ")
              ? "came as changes"
              : "came with " + way.replace("_by_", " by ").replace("_", " and ");
    };
  }

  /** For an overlap that refuses a day. */
  static String of(Overlap overlap, CheckedFile file, DayCount day) {
    if (overlap == Overlap.UNFINISHED) {
      return file.input.path()
          + ": an earlier run saved only part of it. A bank has forgotten old names, so --resume would"
          + " leave out the rest. Give --as-new instead, which adds it.";
    }
    String resume = " If they are those same transfers, add --resume, which adds only the rest.";
    return common(file, "", day)
        + switch (overlap) {
          case NIGHTLY_NAME ->
              " Under a new --load-id they would be added again. If they are further transfers, add"
                  + " --as-new too. If they are those same ones, add --resume.";
          case RENAMED ->
              " A new --load-id adds them all again, and --resume adds none. Give only one of the two.";
          case TAKEN_NAME ->
              " Another file was loaded under this --load-id."
                  + resume
                  + " If they are further transfers, add --as-new.";
          case INTERRUPTED ->
              " Release 0.5 may have been interrupted with this file. If so, give --resume alone. If"
                  + " they are further transfers, give a new --load-id beside --as-new.";
          default ->
              resume
                  + " If they are further transfers, add --as-new. A transaction_id in every export"
                  + " would settle this for good."
                  + (isDated(day.day())
                      ? ""
                      : " If a column has each row's booking day, name it in every load: --columns booking_date=NAME.");
        };
  }

  static String mixedUp(CheckedFile file, String bank, DayCount day) {
    return common(file, " for " + bank, day)
        + (" An interrupted run of this file saved %,d of them, and another load the others, so"
                + " --as-new cannot add them apart. Give --resume, which adds only the rest. If the"
                + " rows that both files have are further transfers, then load just those under a"
                + " new --load-id and --as-new.")
            .formatted(day.own());
  }

  static String contested(String place, String bank, int rows) {
    return ("%s: during the load, another sender saved this id at %s with other accounts, or another"
            + " amount, day or status. Such rows, %,d there, are left out, and all others are saved."
            + " If this file's rows are the right ones, run it again with --correct.")
        .formatted(place, bank, rows);
  }

  static String mayUndoCorrection(String place, String bank) {
    return correctedSince(place, bank)
        + " If such corrections are to stay, add --resume. If this file undoes them, add --correct.";
  }

  static String correctionStays(String place, String bank) {
    return correctedSince(place, bank) + " Such corrections stay. Only --correct would undo them.";
  }

  private static String correctedSince(String place, String bank) {
    return "%s: this file was loaded before, and the row has since been corrected or deleted at %s."
        .formatted(place, bank);
  }

  private static String common(CheckedFile file, String whose, DayCount day) {
    return "%s: %,d of the %,d rows%s%s equal saved ones, and have no ids."
        .formatted(
            file.input.path(),
            day.common(),
            day.rows(),
            whose,
            isDated(day.day()) ? " on " + day.day() : "");
  }

  private static boolean isDated(String day) {
    return !day.isEmpty() && !day.equals(DayCount.UNDATED);
  }
}
