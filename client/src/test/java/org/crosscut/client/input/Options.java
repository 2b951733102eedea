package org.crosscut.client.input;

import java.math.BigDecimal;
import java.util.Map;
import org.crosscut.ledger.rows.Profile;

/** Short ways to declare things in a test. */
public final class Options {
  private Options() {}

  /** From a profile's fields, with ' for ". */
  public static InputOptions declaring(String fields) {
    return InputOptions.of(Profile.parse("{" + fields.replace('\'', '"') + "}"));
  }

  public static InputOptions atRates(Map<String, BigDecimal> rates) {
    return new InputOptions(Profile.NONE, null, rates, false);
  }

  public static InputOptions ownedBy(String bank, String fields) {
    return new InputOptions(declaring(fields).profile(), bank, Map.of(), false);
  }
}
