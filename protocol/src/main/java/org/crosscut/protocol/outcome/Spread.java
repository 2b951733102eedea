package org.crosscut.protocol.outcome;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A set of accounts that is known only by how many each bank holds. */
public interface Spread {
  /** One count for each member, in the round's order of banks. */
  List<Long> accountsByBank();

  default long accounts() {
    return accountsByBank().stream().mapToLong(Long::longValue).sum();
  }

  /** How many banks hold its accounts. */
  default int banks() {
    return (int) accountsByBank().stream().filter(count -> count > 0).count();
  }

  /** The counts in the order of another list of banks. */
  default List<Long> accountsAmong(List<String> banksThen, List<String> banksNow) {
    Map<String, Long> byName = accountsByName(banksThen);
    return banksNow.stream().map(bank -> byName.getOrDefault(bank, 0L)).toList();
  }

  /** The counts above zero, under their banks' names. */
  default Map<String, Long> accountsByName(List<String> names) {
    Map<String, Long> named = new LinkedHashMap<>();
    for (int bank = 0; bank < Math.min(names.size(), accountsByBank().size()); bank++) {
      if (accountsByBank().get(bank) > 0) {
        named.put(names.get(bank), accountsByBank().get(bank));
      }
    }
    return named;
  }
}
