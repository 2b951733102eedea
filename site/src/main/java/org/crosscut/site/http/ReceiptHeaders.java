package org.crosscut.site.http;

/** The headers by which a sender of batches shows a bank that it was rolled back. */
public final class ReceiptHeaders {
  /** In the reply to a batch that saved rows: a text to keep. */
  public static final String GIVEN = "Crosscut-Receipt";

  /** With any later batch: the newest such text. */
  public static final String RETURNED = "Last-Receipt";

  /** In the reply to that, if the bank lacks the earlier batch: its position. */
  public static final String LACKED = "Crosscut-Lacks";

  private ReceiptHeaders() {}
}
