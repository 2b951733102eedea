package org.crosscut.client.input;

import java.util.List;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Profile;

/** The banks that an INPUT is read for, and what they can tell its reader. */
public interface Receivers {
  /** The members. */
  List<String> banks();

  /** Those that have left, and that a source may go on naming. */
  default List<String> formerBanks() {
    return List.of();
  }

  /** What is stored for the file's source, which the options add to. */
  default Profile storedFor(InputFile file) {
    return Profile.NONE;
  }

  /** What any of them has stored for the source, while it is not known whose a file is. */
  default Profile storedAnywhere() {
    return Profile.NONE;
  }

  /** A new resolver of banks under this profile. */
  default BankNames names(Profile profile) {
    return new BankNames(
        profile, Stream.concat(banks().stream(), formerBanks().stream()).toList(), Medium.FILE);
  }
}
