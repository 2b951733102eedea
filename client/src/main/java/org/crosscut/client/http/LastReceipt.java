package org.crosscut.client.http;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.regex.Pattern;
import org.crosscut.client.Reporter;
import org.crosscut.site.http.ReceiptHeaders;

/**
 * Keeps one bank's newest receipt from run to run, and returns it with every batch, so that a bank
 * that was rolled back behind it finds out. The file is {@code receipts/BANK} in the cluster's
 * folder. It is not synced: an older receipt, or none, only shows less.
 */
final class LastReceipt {
  private static final Pattern FORM = Pattern.compile("[A-Za-z0-9+/=]{1,1024}");

  private final String bank;
  private final Path receipts;
  private final Path file;
  private final Reporter reporter;
  private String receipt = "";

  /** That of the newest receipt of this run. */
  private long position;

  private boolean hasComplained;

  LastReceipt(Path folder, String bank, Reporter reporter) {
    this.bank = bank;
    this.reporter = reporter;
    receipts = folder.resolve("receipts");
    file = receipts.resolve(bank);
    try {
      String kept = Files.readString(file);
      if (FORM.matcher(kept).matches()) receipt = kept;
    } catch (NoSuchFileException _) {
      // Nothing has been sent from this folder yet.
    } catch (IOException e) {
      complain(e);
    }
  }

  synchronized Request addTo(Request request) {
    return receipt.isEmpty() || !request.path().equals(Request.TRANSFERS)
        ? request
        : request.withHeader(ReceiptHeaders.RETURNED, receipt);
  }

  /** Takes the reply to a request as {@link #addTo} gave it. */
  synchronized void hear(Request sent, Reply reply) {
    String lacked = reply.headers().firstValue(ReceiptHeaders.LACKED).orElse(null);
    // After a 503 the bank may have yet to log its loss, and so must be shown it again.
    if (lacked != null
        && reply.status() != HttpURLConnection.HTTP_UNAVAILABLE
        && receipt.equals(sent.headers().get(ReceiptHeaders.RETURNED))) {
      reporter.note(
          ("%s lacks a batch that it acknowledged at position %s, so its data is an old copy. Send"
                  + " again all that came after that copy. Then run 'crosscut accept-loss', unless"
                  + " that is done.")
              .formatted(bank, lacked));
      keep("", 0);
    }
    reply
        .headers()
        .firstValue(ReceiptHeaders.GIVEN)
        .ifPresent(given -> {
          long at = reply.json().path("position").asLong();
          if (at > position) keep(given, at);
        });
  }

  private void keep(String newest, long at) {
    receipt = newest;
    position = at;
    try {
      Path draft = Files.createDirectories(receipts).resolve("." + UUID.randomUUID());
      Files.move(Files.writeString(draft, newest), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      complain(e);
    }
  }

  private void complain(IOException e) {
    if (hasComplained) return;
    hasComplained = true;
    reporter.note(
        "Cannot keep %s (%s), so a later run cannot tell whether %s was rolled back."
            .formatted(file, e, bank));
  }
}
