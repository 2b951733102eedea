package org.crosscut.client.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosscut.ledger.rows.Misread;
import org.jspecify.annotations.Nullable;

/** What one reading keeps from one ISO 20022 message to the next. */
final class Dossier implements AutoCloseable {
  /** Facts about the entries so far. */
  final DigestSet seen = new DigestSet();

  /** The statements of which some pages have passed. */
  final Map<String, StatementTotals.Pages> paged = new HashMap<>();

  /** What this reading is to fill, if it is one of a survey's. */
  final @Nullable Survey filling;

  private final Supplier<Survey> survey;
  private int statements;
  private List<String> remarks = List.of();

  /** The survey is made only if an entry needs it. */
  Dossier(Supplier<Survey> survey) {
    this.survey = survey;
    filling = null;
  }

  Dossier(Survey filling) {
    this.filling = filling;
    survey = Survey::new;
  }

  Survey survey() {
    return survey.get();
  }

  /** Only the first such account is mentioned. */
  void keepsNumber(String number) {
    if (!remarks.isEmpty()) return;
    remarks =
        List.of(
            ("an account such as %s keeps that number, since the IBAN in its entries does not hold it, and may be"
                    + " virtual. If it is the account's own, have its statements headed by it.")
                .formatted(Misread.show(number)));
  }

  List<String> remarks() {
    return remarks;
  }

  int nextStatement() {
    return ++statements;
  }

  @Override
  public void close() {
    seen.close();
  }
}
