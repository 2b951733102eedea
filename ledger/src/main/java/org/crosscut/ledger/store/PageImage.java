package org.crosscut.ledger.store;

/**
 * The first records of a {@link Page} as they lie in memory, for another process of the same build.
 */
public record PageImage(long[] cells, byte[] stems) {
  public static final int RECORDS = Page.RECORDS;

  /** Visits the records in order. */
  public void forEach(Visitor visitor) {
    byte[] record = new byte[Page.ROOM];
    for (int place = 0; place < cells.length; place++) {
      visitor.visit(place, record, 0, Page.copy(stems, cells[place], record, 0));
    }
  }
}
