package org.crosscut.ledger;

import org.crosscut.ledger.rows.Succession;

/**
 * The rules for ids of a batch that is not {@linkplain Batch#guarded guarded}. They never change.
 */
final class EarlyById extends ById {
  private final boolean hasOutside;

  EarlyById(LedgerState state, Batch batch) {
    super(state, batch);
    hasOutside = state.ways.hasOutside();
  }

  @Override
  void addOtherNames(Transfer row) {
    var _ = formerSlot(row);
  }

  /** For a mirror, the name that it had if it came while its bank was no member. */
  private int formerSlot(Transfer row) {
    return row.role == Role.MIRROR && hasOutside
        ? slots.add(row, space(row, Role.FROM_OUTSIDER))
        : NONE;
  }

  @Override
  void decide(Transfer row) {
    int slot = slotOf[row.index];
    Known known = known(slot, row);

    if (known == null) {
      if (decideNew(slot, row) && row.payment) leaveOutsideTotal(row);
    } else if (hasJoined(known.content(), row) && row.version >= known.version()) {
      replace(slot, row, known);
      add(row, 1);
    } else {
      decideKnown(slot, row, known);
    }
  }

  private void decideKnown(int slot, Transfer row, Known known) {
    String difference =
        isResentAsOutside(known, row) ? "" : known.content().difference(content(row));
    switch (Succession.of(difference.isEmpty(), known.version(), row.version, corrects(row))) {
      case REPEATED -> repeat(slot, row, known);
      case OUTDATED -> skipped++;
      case CORRECTS -> {
        if (countsAsCorrection(known, row)) replace(slot, row, known);
      }
      case CONFLICTS -> {
        if (row.role == Role.OWNED) throw conflict(slot, row, difference);
        skipped++;
      }
    }
  }

  private void leaveOutsideTotal(Transfer mirror) {
    int slot = formerSlot(mirror);
    Known known = slot == NONE ? null : known(slot, mirror);
    if (known != null && hasJoined(known.content(), mirror)) {
      takenBack++;
      vacate(slot, mirror, known, known.content().role(), known.version());
    }
  }
}
