package org.crosscut.client.ingest;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.SavedRows;
import org.crosscut.ledger.FileLoad;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's questions about what the banks have saved. Their answers hold only while each
 * bank's basis does.
 */
final class Inquiry {
  private final IntFunction<Bank> sites;
  private final Ingest.Order order;
  private final Map<Integer, Holdings> asked = new ConcurrentHashMap<>();
  private final Set<Integer> overtaken = ConcurrentHashMap.newKeySet();

  Inquiry(IntFunction<Bank> sites, Ingest.Order order) {
    this.sites = sites;
    this.order = order;
  }

  SavedRows about(InputFile file) {
    return new SavedRows() {
      @Override
      public @Nullable Preview preview(int bank, byte[] csv) {
        return Inquiry.this.preview(file, bank, csv);
      }

      @Override
      public boolean doubtsAreNew() {
        return order.doubts() == Doubts.NEW;
      }

      @Override
      public boolean doubtsAreSaved() {
        return order.doubts() == Doubts.SAVED;
      }
    };
  }

  private Holdings holdings(int bank) {
    return asked.computeIfAbsent(bank, _ -> sites.apply(bank).holdings());
  }

  private @Nullable Preview preview(InputFile file, int index, byte[] csv) {
    Bank bank = sites.apply(index);
    Holdings holdings = holdings(index);
    if (holdings.rows() == 0 || overtaken.contains(index)) return null;
    Map<String, String> headers = Share.headers(file, order);
    headers.put("Correct", "true");
    headers.put("Unchecked", "add");
    headers.put("File", new FileLoad("inquiry", holdings.basis(), "-").toString());
    try {
      return bank.preview(csv, headers, false);
    } catch (Refused refused) {
      if (!refused.refusal().cause().equals(Refusal.STALE_BASIS)) {
        throw new Failure(file.path() + ": " + Advice.of(refused.refusal(), "its bank"), refused);
      }
      overtaken.add(index);
      return null;
    }
  }

  /** Compares the bases with those on which the rows are to be saved. */
  void compareWith(List<Share> shares) {
    for (Share share : shares) {
      Holdings then = asked.getOrDefault(share.content.bank(), share.holdings);
      if (!then.basis().equals(share.holdings.basis())) overtaken.add(share.content.bank());
    }
  }

  /** If so, any answer may be wrong. */
  boolean isOvertaken() {
    return !overtaken.isEmpty();
  }

  void awaitTurn() {
    overtaken.forEach(bank -> sites.apply(bank).awaitTurn());
  }
}
