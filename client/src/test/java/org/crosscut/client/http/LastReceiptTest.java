package org.crosscut.client.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Reporter;
import org.crosscut.site.http.ReceiptHeaders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastReceiptTest {
  private static final Request BATCH = Request.transfers("key", new byte[0]);

  private static Reply lacking(int status) {
    var headers = HttpHeaders.of(Map.of(ReceiptHeaders.LACKED, List.of("7")), (_, _) -> true);
    return new Reply("a-1", status, headers, new byte[0]);
  }

  @Test
  void aReceiptIsShownAgainUntilTheBankHasLoggedItsLoss(@TempDir Path folder) throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("receipts")).resolve("a"), "sealed");
    LastReceipt last = new LastReceipt(folder, "a", Reporter.SILENT);
    last.hear(last.addTo(BATCH), lacking(503));
    assertEquals("sealed", last.addTo(BATCH).headers().get(ReceiptHeaders.RETURNED));
    last.hear(last.addTo(BATCH), lacking(200));
    assertNull(last.addTo(BATCH).headers().get(ReceiptHeaders.RETURNED));
  }
}
