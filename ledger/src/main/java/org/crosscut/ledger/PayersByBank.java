package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntFunction;
import org.crosscut.ledger.Transfer.Alias;

/**
 * For one batch, which account paid under a non-member's name and an id. A receipt is saved under
 * its payer's account, since the bank's name may change. This finds it when a correction changes
 * the account instead.
 *
 * <pre>
 * Value = payerTag:u32          {@link Books#UNKNOWN_PAYER} once several accounts have used the id
 * </pre>
 */
final class PayersByBank {
  private static final long SPACE = NameSlots.space(Role.FROM_OUTSIDER, Books.UNKNOWN_PAYER);
  private static final int SEVERAL = -2;

  private record Payer(int tag, int day) {}

  private final NameSlots slots;
  private final IntList rows = new IntArrayList();

  /** Both are by the slot of an {@link Alias#BY_BANK}. This one gives the receipt's slot. */
  private final Int2IntMap receipts = new Int2IntOpenHashMap();

  private final Int2ObjectMap<Payer> changed = new Int2ObjectLinkedOpenHashMap<>();

  PayersByBank(NameSlots slots) {
    this.slots = slots;
    receipts.defaultReturnValue(ById.NONE);
  }

  private int alias(Transfer row) {
    return slots.add(row.high(Alias.BY_BANK), row.low(Alias.BY_BANK), SPACE);
  }

  void add(Transfer row) {
    if (!row.has(Alias.BY_BANK)) return;
    var _ = alias(row);
    rows.add(row.index);
  }

  /** Once the slots are looked up, adds those that they lead to. Says whether any is new. */
  boolean follow(IntFunction<Transfer> reread) {
    int before = slots.size();
    for (int at = 0; at < rows.size(); at++) {
      Transfer row = reread.apply(rows.getInt(at));
      int alias = alias(row);
      if (slots.shelf(alias) == null) continue;
      int tag = slots.value(alias).readInt();
      receipts.put(
          alias,
          tag == Books.UNKNOWN_PAYER
              ? SEVERAL
              : slots.add(row, NameSlots.space(Role.FROM_OUTSIDER, tag)));
    }
    return slots.size() > before;
  }

  /** Whether any receipt has come with the row's bank and id. */
  boolean knows(Transfer row) {
    return receipts.containsKey(alias(row));
  }

  /** The slot of the one receipt with the row's bank and id, or {@link ById#NONE}. */
  int slotOf(Transfer row) {
    return Math.max(ById.NONE, receipts.get(alias(row)));
  }

  /**
   * The row is recorded in that slot.
   *
   * @param shared whether another account's receipt stands under the same bank and id
   */
  void set(Transfer row, int slot, int day, boolean shared) {
    int alias = alias(row);
    boolean several = shared || receipts.get(alias) == SEVERAL;
    receipts.put(alias, several ? SEVERAL : slot);
    changed.put(alias, new Payer(several ? Books.UNKNOWN_PAYER : row.tag(row.payerAt), day));
  }

  void post(Postings postings) {
    changed.forEach((alias, payer) ->
        slots
            .put(alias, postings.shelf(postings.bin(payer.day), Role.FROM_OUTSIDER))
            .writeInt(payer.tag));
  }
}
