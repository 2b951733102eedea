package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.Refusal;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Watermark;

/** Posts each night's rows to the banks at their ends, in batches that are cut anew each time. */
final class Feeder {
  private final LocalBanks banks;
  private final String columns;
  private final String profile;
  private final boolean withOffsets;
  private final SplittableRandom random;

  /** By night, and then by bank. */
  private final Map<Integer, int[]> firstOffsets = new HashMap<>();

  private final int[] nextOffsets = new int[LocalBanks.NAMES.size()];
  private int keys;

  Feeder(
      LocalBanks banks,
      String columns,
      String profile,
      boolean withOffsets,
      SplittableRandom random) {
    this.banks = banks;
    this.columns = columns;
    this.profile = profile;
    this.withOffsets = withOffsets;
    this.random = random;
  }

  /** Otherwise only their keys make its batches safe to repeat. */
  boolean mayStartAgain() {
    return withOffsets || columns.contains("transaction_id");
  }

  /** A night that comes a second time is left out, unless the feed {@link #mayStartAgain}. */
  void send(int night, List<String> lines) {
    boolean isRepeat = firstOffsets.containsKey(night);
    if (isRepeat && !mayStartAgain()) return;
    int[] first = firstOffsets.computeIfAbsent(night, _ -> nextOffsets.clone());
    for (int bank = 0; bank < first.length; bank++) {
      String name = LocalBanks.NAMES.get(bank);
      List<String> own = lines.stream().filter(line -> isAt(name, line.split(",", -1))).toList();
      for (int from = 0, to; from < own.size(); from = to) {
        to = random.nextInt(from, own.size()) + 1;
        post(bank, own.subList(from, to), first[bank] + from, isRepeat);
      }
      nextOffsets[bank] = Math.max(nextOffsets[bank], first[bank] + own.size());
    }
  }

  private static boolean isAt(String bank, String[] fields) {
    return fields[0].equals(bank) || fields[2].equals(bank);
  }

  /** Only a repeat may be refused, and only since its names are forgotten. */
  private void post(int bank, List<String> lines, int offset, boolean isRepeat) {
    String key = "feed " + keys++;
    String csv = PlainLines.HEADER + columns + "\n" + String.join("\n", lines) + "\n";
    Map<String, String> headers = new HashMap<>(Map.of("Profile", profile));
    if (withOffsets) headers.put("Load", "core " + offset + " " + (offset + lines.size() - 1));
    Watermark before = banks.ledger(bank).watermark();
    try {
      banks.post(bank, key, csv, headers);
    } catch (Refused refused) {
      if (!isRepeat || !refused.refusal().cause().equals(Refusal.HORIZON)) throw refused;
      assertEquals(before, banks.ledger(bank).watermark());
      headers.put("Unchecked", "skip");
    }
    banks.post(bank, key, csv, headers);
  }
}
