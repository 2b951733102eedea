package org.crosscut.client.input;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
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

  int nextStatement() {
    return ++statements;
  }

  @Override
  public void close() {
    seen.close();
  }
}
