package org.crosscut.client.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;

/** Remembers how a text ends, which the CSV library does not tell. */
final class LastByte extends FilterInputStream {
  private byte last;

  LastByte(InputStream bytes) {
    super(bytes);
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    int count = in.read(into, from, most);
    // Zeros are the high bytes of UTF-16 and UTF-32.
    for (int at = from + count - 1; at >= from; at--) {
      if (into[at] != 0) {
        last = into[at];
        break;
      }
    }
    return count;
  }

  /** Whether what has been read ends with a line end. */
  boolean endsLine(Charset encoding) {
    return last == '\n' || last == '\r' || new String(new byte[] {last}, encoding).equals("\n");
  }

  boolean endsQuote() {
    return last == '"';
  }
}
