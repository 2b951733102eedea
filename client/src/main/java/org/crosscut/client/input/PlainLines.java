package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.rows.BankIndex;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.ZeroIds;

/**
 * A short cut through a file that is already in the form that banks take: the five columns in their
 * usual order, with nothing to unquote, trim, convert or refuse. Its lines need never become
 * strings, which is most of what reading costs. It gives up at the first line that {@link
 * RowReader} might treat in any other way, so it needs none of that class's rules or messages.
 *
 * <pre>
 * File = Header (bank "," id "," bank "," id "," "-"? digits ("." digits)? "\r"? "\n")*
 * id   = ASCII above the comma, so no quote or plus sign, and single spaces inside; no placeholder
 * </pre>
 */
public final class PlainLines {
  /** The first line of a plain file, and of every batch. */
  public static final String HEADER = "from_bank,from_account,to_bank,to_account,amount";

  static final long NOT_PLAIN = -1;

  private static final int BUFFER_BYTES = 1 << 18;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** Far inside the limits of an amount. */
  private static final int MAX_AMOUNT_CHARS = 24;

  /**
   * Takes a line, without its end and with each IBAN in its one spelling, as a range of an array
   * that will be used again.
   */
  interface Sink {
    void accept(int fromBank, int toBank, byte[] text, int from, int to, int line);
  }

  private final BankIndex banks;
  private final int holder;
  private final ZeroIds zeros;
  private final Sink sink;

  private final byte[] text = new byte[BUFFER_BYTES];

  private int at;

  /** The line up to {@link #copiedTo}, if an IBAN in it has been given another spelling. */
  private final ByteArrayOutputStream respelled = new ByteArrayOutputStream();

  private int copiedTo;

  /** {@code holder} is the bank that must be at one end of each transfer, or -1. */
  PlainLines(List<String> banks, int holder, ZeroIds zeros, Sink sink) {
    this.zeros = zeros;
    this.banks = new BankIndex(banks);
    this.holder = holder;
    this.sink = sink;
  }

  /** The number of transfers, or {@link #NOT_PLAIN}, perhaps after the sink has had some. */
  long read(InputStream in) throws IOException {
    long lines = 0;
    for (int held = 0; ; ) {
      int end = held + in.readNBytes(text, held, BUFFER_BYTES - held);
      if (end == 0) {
        return lines == 0 || zeros.isInDoubt() ? NOT_PLAIN : lines - 1;
      }
      if (end < BUFFER_BYTES && text[end - 1] != '\n') {
        // It may be cut short.
        return NOT_PLAIN;
      }
      int whole = end;
      while (whole > 0 && text[whole - 1] != '\n') {
        whole--;
      }
      if (whole == 0) {
        return NOT_PLAIN;
      }
      for (at = 0; at < whole; lines++) {
        if (!(lines == 0 ? readHeader() : readTransfer(lines + 1))) {
          return NOT_PLAIN;
        }
      }
      held = end - whole;
      System.arraycopy(text, whole, text, 0, held);
    }
  }

  private boolean readHeader() {
    at = HEADER.length();
    return new String(text, 0, at, UTF_8).equals(HEADER) && skipLineEnd();
  }

  private boolean readTransfer(long line) {
    int start = at;
    copiedTo = start;
    int fromBank = readBank();
    int toBank = fromBank >= 0 && skipAccount(line) ? readBank() : -1;
    if (toBank < 0 || line > InputFile.MOST_LINES || !skipAccount(line) || !skipAmount()) {
      return false;
    }
    int end = at;
    if (!skipLineEnd() || (holder >= 0 && fromBank != holder && toBank != holder)) {
      return false;
    }
    if (copiedTo == start) {
      sink.accept(fromBank, toBank, text, start, end, (int) line);
    } else {
      respelled.write(text, copiedTo, end - copiedTo);
      sink.accept(fromBank, toBank, respelled.toByteArray(), 0, respelled.size(), (int) line);
      respelled.reset();
    }
    return true;
  }

  private int readBank() {
    int start = at;
    return skipId() ? banks.indexOf(text, start, at - 1) : -1;
  }

  private boolean skipAccount(long line) {
    int start = at;
    if (!skipId()
        || Ids.doubt(text, start, at - 1) != null
        || !zeros.keeps(text, start, at - 1, line)) {
      return false;
    }
    byte[] iban = Ids.CANONICAL.respelled(text, start, at - 1);
    if (iban != null) {
      respelled.write(text, copiedTo, start - copiedTo);
      respelled.writeBytes(iban);
      copiedTo = at - 1;
    }
    return true;
  }

  /** Skips the comma after it too. */
  private boolean skipId() {
    int start = at;
    do {
      if (skipIdCharacters() == 0) {
        return false;
      }
    } while (skip(' '));
    return at - start <= Intake.MAX_ACCOUNT_BYTES && skip(',');
  }

  /** Eight at a time, as far as the buffer allows. */
  private int skipIdCharacters() {
    int start = at;
    for (; at <= BUFFER_BYTES - Long.BYTES; at += Long.BYTES) {
      long word = (long) Packed.LONGS.get(text, at);
      long others = (word | (word + EACH_BYTE) | (word - (',' + 1) * EACH_BYTE)) & (EACH_BYTE << 7);
      if (others != 0) {
        at += Long.numberOfTrailingZeros(others) / Byte.SIZE;
        return at - start;
      }
    }
    skipBetween(',' + 1, '~');
    return at - start;
  }

  private boolean skipAmount() {
    int start = at;
    boolean negative = skip('-');
    boolean leadingZero = text[at] == '0' && text[at + 1] >= '0';
    return !leadingZero
        && skipBetween('0', '9') > 0
        && (!skip('.') || skipBetween('0', '9') > 0)
        && at - start <= MAX_AMOUNT_CHARS
        && !(negative && isZero(start + 1));
  }

  private boolean isZero(int from) {
    for (int digit = from; digit < at; digit++) {
      if (text[digit] > '0') {
        return false;
      }
    }
    return true;
  }

  private boolean skipLineEnd() {
    skip('\r');
    return skip('\n');
  }

  private int skipBetween(int lowest, int highest) {
    int start = at;
    int end = start;
    while (text[end] >= lowest && text[end] <= highest) {
      end++;
    }
    at = end;
    return end - start;
  }

  private boolean skip(char expected) {
    boolean found = text[at] == expected;
    at += found ? 1 : 0;
    return found;
  }
}
