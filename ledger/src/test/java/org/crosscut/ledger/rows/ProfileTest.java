package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileTest {
  @Test
  void everyFieldSurvivesItsJson() {
    Profile all =
        Profile.parse(
            """
            {"columns": {"transaction_id": "Ref", "status": ""}, "id_scope": ["day", "account"],
             "date_format": "dd/MM/yyyy", "statuses": {"HELD": "none"}, "credits": "incoming",
             "minus": "out", "bank_names": {"": "north"}, "iban_banks": {"NLNRTH": "north"},
             "outsiders": true, "disjoint_from": ["cards"], "changeover": "2027-03-01",
             "skip": ["incomplete"], "literal_ids": true, "decimal": "comma",
             "encoding": "windows-1252"}
            """);
    assertEquals(all, Profile.parse(all.toJson()));
    assertTrue(all.rulesOut(Column.STATUS));
    assertEquals(all, Profile.NONE.with(all).with(Profile.NONE));
    assertEquals(Profile.NONE, Profile.parse("{}"));
    assertEquals("{ }", Profile.NONE.toJson());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"colums": {}}                    | no field "colums"
          {"minus": "maybe"}                | maybe
          {"columns": {"payer": "x"}}       | payer
          {"columns": {"amount": null}}     | cannot be read
          {"date_format": "bb"}             | no pattern
          {"changeover": "March"}           | March
          null                              | JSON object
          {                                 | cannot be read
          """)
  void aMistakeIsNamed(String json, String cause) {
    var refusal = assertThrows(IllegalArgumentException.class, () -> Profile.parse(json));
    assertTrue(String.valueOf(refusal.getMessage()).contains(cause), refusal.getMessage());
  }
}
