package org.crosscut.protocol.members;

import org.jspecify.annotations.Nullable;

/**
 * An admin's word that a bank should join under this number, or leave.
 *
 * @param contact absent if it should leave
 */
public record Motion(int number, String name, @Nullable Contact contact) {
  public boolean admits() {
    return contact != null;
  }
}
