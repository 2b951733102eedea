package org.crosscut.lab.generate;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Deals transfers to the banks that see them, as CSV. For one thread. */
public final class Batches implements Flow.Sink {
  /**
   * What one bank sees of some transfers.
   *
   * @param rows with mirrors
   * @param owned the rows that it owns
   * @param cents their sum, if all amounts are whole cents
   */
  public record Batch(int bank, long rows, long owned, long cents, byte[] csv) {}

  /**
   * The columns beyond the five.
   *
   * @param day every row's booking date
   * @param idPrefix what each transaction id has before the transfer's number, which counts from 0
   */
  public record Further(@Nullable LocalDate day, @Nullable String idPrefix) {
    public static final Further NONE = new Further(null, null);

    private String header() {
      return CsvRows.TRANSFER_HEADER.strip()
          + (day == null ? "" : ",booking_date")
          + (idPrefix == null ? "\n" : ",transaction_id\n");
    }

    /** All that follows the amount, up to the transfer's number. */
    private String text() {
      return (day == null ? "" : "," + day) + (idPrefix == null ? "" : "," + idPrefix);
    }
  }

  /** So many transfers' banks are looked up together, since each look-up misses the cache. */
  private static final int WAITING = 256;

  private final Dataset dataset;
  private final AccountIds ids;
  private final int[] banks;
  private final boolean mirrors;
  private final String header;
  private final @Nullable CsvRows[] rows;

  private final boolean numbered;
  private final long[] counts;
  private final long[] owned;
  private final long[] cents;
  private final int[] ends = new int[2 * WAITING];
  private final int[] bankOfEnd = new int[2 * WAITING];
  private final double[] amounts = new double[WAITING];
  private final long[] numbers = new long[WAITING];
  private String furtherText;
  private int waiting;
  private long dealt;

  /** Each batch is a body for {@code POST /v1/transfers}, with mirrors. */
  public Batches(Dataset dataset, AccountIds ids, int[] banks, Further further) {
    this(dataset, ids, banks, true, further.header(), further);
  }

  Batches(
      Dataset dataset,
      AccountIds ids,
      int[] banks,
      boolean mirrors,
      String header,
      Further further) {
    this.furtherText = further.text();
    this.numbered = further.idPrefix() != null;
    this.counts = new long[dataset.banks()];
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
    numbers[waiting] = dealt++;
    amounts[waiting++] = amount;
    if (waiting == WAITING) {
      dealWaiting();
    }
  }

  @Override
  public boolean needs(int bank) {
    return rows[bank] != null;
  }

  @Override
  public void pass() {
    dealt++;
  }

  /** After {@link #take}: the same columns with other values, and transfers that count from 0. */
  public void restart(Further further) {
    furtherText = further.text();
    dealt = 0;
  }

  private void dealWaiting() {

    for (int end = 0; end < 2 * waiting; end++) {
      bankOfEnd[end] = dataset.bank(ends[end]);
    }
    for (int i = 0; i < waiting; i++) {
      int bank = bankOfEnd[2 * i];
      CsvRows owner = rows[bank];
      CsvRows mirror = mirrors ? rows[bankOfEnd[2 * i + 1]] : null;
      if (owner != null) {
        write(owner, bank, i);
        owned[bank]++;
        cents[bank] += Math.round(amounts[i] * 100);
      }
      if (mirror != null && mirror != owner) {
        write(mirror, bankOfEnd[2 * i + 1], i);
      }
    }
    waiting = 0;
  }

  private void write(CsvRows into, int bank, int transfer) {
    into.transfer(dataset, ends[2 * transfer], ends[2 * transfer + 1], amounts[transfer]);
    into.text(furtherText);
    if (numbered) into.number(numbers[transfer], 1);
    into.text("\n");
    counts[bank]++;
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
    return new Batch(bank, counts[bank], owned[bank], cents[bank], csv);
  }

  private void begin(int bank) {
    CsvRows fresh = Objects.requireNonNullElseGet(rows[bank], () -> new CsvRows(ids));
    fresh.clear();
    fresh.text(header);
    rows[bank] = fresh;
    counts[bank] = 0;
    owned[bank] = 0;
    cents[bank] = 0;
  }
}
