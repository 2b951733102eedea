package org.crosscut.lab.faults.check;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;

/** What the banks said about each batch: the only source of where it lies in its log. */
final class Receipts {
  /** A batch's first acknowledgment. It may have been saved at any time since it was first sent. */
  record Receipt(int batch, long position, long firstSentMillis, Call acknowledgment) {}

  private final Map<Integer, Receipt> byBatch = new HashMap<>();
  private final Map<Integer, Long> firstSentMillis = new HashMap<>();
  private final Map<String, List<Receipt>> byBank;

  Receipts(History history) {
    history
        .calls(Call.Kind.TRANSFERS)
        .forEach(call -> {
          long first = firstSentMillis.merge(call.subject(), call.sentMillis(), Math::min);
          if (call.succeeded()) {
            byBatch.computeIfAbsent(
                call.subject(),
                batch ->
                    new Receipt(batch, history.json(call).path("position").asLong(), first, call));
          }
        });
    byBank =
        byBatch.values().stream()
            .sorted(Comparator.comparingLong(Receipt::position))
            .collect(Collectors.groupingBy(receipt -> receipt.acknowledgment.site()));
  }

  Receipt of(int batch) {
    return Objects.requireNonNull(byBatch.get(batch));
  }

  /** In the order of the bank's log. */
  List<Receipt> at(String bank) {
    return byBank.getOrDefault(bank, List.of());
  }

  Collection<Receipt> all() {
    return byBatch.values();
  }

  /** Batches that were sent and never acknowledged. */
  List<Integer> unknown() {
    return firstSentMillis.keySet().stream()
        .filter(batch -> !byBatch.containsKey(batch))
        .sorted()
        .toList();
  }
}
