package org.crosscut.lab.generate;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Deals transfers to the banks that see them, as CSV. For one thread. */
public final class Batches implements Flow.Sink {
  /**
   * What one bank sees of some transfers.
   *
   * @param owned the rows that it owns
   * @param cents their sum, if all amounts are whole cents
   */
  public record Batch(int bank, long owned, long cents, byte[] csv) {}

  /** So many transfers' banks are looked up together, since each look-up misses the cache. */
  private static final int WAITING = 256;

  private final Dataset dataset;
  private final AccountIds ids;
  private final int[] banks;
  private final boolean mirrors;
  private final String header;
  private final @Nullable CsvRows[] rows;
  private final long[] owned;
  private final long[] cents;
  private final int[] ends = new int[2 * WAITING];
  private final byte[] bankOfEnd = new byte[2 * WAITING];
  private final double[] amounts = new double[WAITING];
  private int waiting;

  /** Each batch is a body for {@code POST /v1/transfers}, with mirrors. */
  public Batches(Dataset dataset, AccountIds ids, int[] banks) {
    this(dataset, ids, banks, true, CsvRows.TRANSFER_HEADER);
  }

  Batches(Dataset dataset, AccountIds ids, int[] banks, boolean mirrors, String header) {
    this.dataset = dataset;
    this.ids = ids;
    this.banks = banks;
    this.mirrors = mirrors;
    this.header = header;
    this.rows = new CsvRows[dataset.banks()];
    this.owned = new long[dataset.banks()];
    this.cents = new long[dataset.banks()];
    Arrays.stream(banks).forEach(this::begin);
  }

  @Override
  public void transfer(int payer, int payee, double amount) {
    ends[2 * waiting] = payer;
    ends[2 * waiting + 1] = payee;
    amounts[waiting++] = amount;
    if (waiting == WAITING) {
      dealWaiting();
    }
  }

  private void dealWaiting() {
    byte[] bankOf = dataset.bankOf();
    for (int end = 0; end < 2 * waiting; end++) {
      bankOfEnd[end] = bankOf[ends[end]];
    }
    for (int i = 0; i < waiting; i++) {
      int bank = bankOfEnd[2 * i];
      CsvRows owner = rows[bank];
      CsvRows mirror = mirrors ? rows[bankOfEnd[2 * i + 1]] : null;
      if (owner != null) {
        owner.transfer(dataset, ends[2 * i], ends[2 * i + 1], amounts[i]);
        owned[bank]++;
        cents[bank] += Math.round(amounts[i] * 100);
      }
      if (mirror != null && mirror != owner) {
        mirror.transfer(dataset, ends[2 * i], ends[2 * i + 1], amounts[i]);
      }
    }
    waiting = 0;
  }

  /** Ends each bank's batch, and begins its next. */
  public List<Batch> take() {
    dealWaiting();
    List<Batch> taken = Arrays.stream(banks).mapToObj(this::batch).toList();
    Arrays.stream(banks).forEach(this::begin);
    return taken;
  }

  private Batch batch(int bank) {
    byte[] csv = Objects.requireNonNull(rows[bank]).toBytes();
    return new Batch(bank, owned[bank], cents[bank], csv);
  }

  private void begin(int bank) {
    CsvRows fresh = new CsvRows(ids);
    fresh.text(header);
    rows[bank] = fresh;
    owned[bank] = 0;
    cents[bank] = 0;
  }
}
