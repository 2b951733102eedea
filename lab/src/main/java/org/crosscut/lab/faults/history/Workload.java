package org.crosscut.lab.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;

/**
 * Numbered batches, each a pure function of the plan, so that a history need not hold their rows.
 *
 * <p>The first bank owns every other batch. Rows repeat, and sometimes reverse, the payments of a
 * graph with planted clusters. A batch also mirrors what its bank was paid since its last one,
 * unless that is withheld.
 *
 * <p>A batch more or less barely moves such a graph, so each also pays a <em>tracer</em>: a new
 * account with no other edge, which a later batch reverses. A sparsifier must keep a bridge, so one
 * that is off by a single batch lacks an edge or invents one.
 */
public final class Workload {
  /** Finds the name of any account. */
  public static final Pattern ANY_NAME = Pattern.compile("AC\\d{10}|tracer-\\d");

  /** Each has the amount 1. */
  public static final int GUEST_ROWS = 40;

  private static final int PAIRS_AN_ACCOUNT = 15;
  private static final double REVERSED_SHARE = 0.03;
  private static final double WITHHELD_SHARE = 0.1;
  private static final int TRACER_LIFE_TURNS = 32;

  /** Takes rows. Accounts are numbered across all banks, and tracers come last. */
  @FunctionalInterface
  public interface Rows {
    void row(int payer, int payee, long cents);
  }

  private record Pool(IntArrayList payers, IntArrayList payees, LongArrayList cents) {}

  private final Plan plan;
  private final byte[] bankOf;
  private final String[] names;
  private final List<Pool> byBank = new ArrayList<>();

  public Workload(Plan plan) {
    this.plan = plan;
    long pairs = (long) PAIRS_AN_ACCOUNT * plan.accounts();
    Dataset graph =
        new Payments(plan.accounts(), pairs, plan.k(), plan.seed())
            .banks(plan.banks().size())
            .build();
    bankOf = graph.bankOf();
    names = IntStream.range(0, bankOf.length).mapToObj(Dataset::accountName).toArray(String[]::new);
    plan.banks()
        .forEach(
            _ -> byBank.add(new Pool(new IntArrayList(), new IntArrayList(), new LongArrayList())));
    for (int chunk = 0; chunk < graph.chunks(); chunk++) {
      graph.transfers(
          chunk,
          (payer, payee, amount) -> {
            Pool usual = byBank.get(bankOf[payer]);
            usual.payers.add(payer);
            usual.payees.add(payee);
            usual.cents.add(Math.max(1, Math.round(100 * amount)));
          });
    }
  }

  public Plan plan() {
    return plan;
  }

  /** The bank that is sent the batch. */
  public int owner(int batch) {
    return batch % 2 == 0 ? 0 : 1 + batch / 2 % (plan.banks().size() - 1);
  }

  public int bank(int account) {
    return account < bankOf.length
        ? bankOf[account]
        : Math.floorMod(Hashing.mix(plan.seed(), account, 0), plan.banks().size());
  }

  public String name(int account) {
    return account < names.length ? names[account] : "tracer-" + (account - names.length);
  }

  /** An account of the bank, which need not have an edge yet. */
  public int anyAccount(int bank, SplittableRandom random) {
    IntArrayList payers = byBank.get(bank).payers;
    return payers.getInt(random.nextInt(payers.size()));
  }

  /** The batch's {@link Plan#batchRows} rows that its bank owns. */
  public void owned(int batch, Rows rows) {
    int expired = batch - TRACER_LIFE_TURNS * turnBatches();
    tracer(batch, 1, rows);
    if (expired >= 0) {
      tracer(expired, -1, rows);
    }
    Pool usual = byBank.get(owner(batch));
    SplittableRandom random = new SplittableRandom(Hashing.mix(plan.seed(), batch, 1));
    for (int row = expired >= 0 ? 2 : 1; row < plan.batchRows(); row++) {
      int pick = random.nextInt(usual.payers.size());
      int sign = random.nextDouble() < REVERSED_SHARE ? -1 : 1;
      rows.row(
          usual.payers.getInt(pick), usual.payees.getInt(pick), sign * usual.cents.getLong(pick));
    }
  }

  /** The batch's rows that other banks own. */
  public void mirrored(int batch, Rows rows) {
    int bank = owner(batch);
    if (Hashing.unit(Hashing.mix(plan.seed(), batch, 2)) < WITHHELD_SHARE) {
      return;
    }
    for (int earlier = batch - 1; earlier >= 0 && owner(earlier) != bank; earlier--) {
      owned(
          earlier,
          (payer, payee, cents) -> {
            if (bank(payee) == bank) {
              rows.row(payer, payee, cents);
            }
          });
    }
  }

  public byte[] body(int batch) {
    return csv(rows -> {
      owned(batch, rows);
      mirrored(batch, rows);
    });
  }

  /** The rows that the batch's bank owns, and then one whose amount is no number. */
  public byte[] spoilt(int batch) {
    String good = new String(csv(rows -> owned(batch, rows)), UTF_8);
    return (good + "%1$s,a,%1$s,b,much\n".formatted(plan.banks().get(owner(batch))))
        .getBytes(UTF_8);
  }

  /** All that a bank which joins for a while owns: each of its accounts pays a member's once. */
  public String guestRows(String guest) {
    SplittableRandom random = new SplittableRandom(Hashing.mix(plan.seed(), guest.hashCode(), 4));
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < GUEST_ROWS; row++) {
      int bank = row % plan.banks().size();
      text.append(
          String.join(
              ",",
              guest,
              name(row),
              plan.banks().get(bank),
              name(anyAccount(bank, random)),
              "1\n"));
    }
    return text.toString();
  }

  /** The rows that {@code source} gives, as a file of transfers. */
  public byte[] csv(Consumer<Rows> source) {
    StringBuilder text = new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n");
    source.accept((payer, payee, cents) -> {
      text.append(plan.banks().get(bank(payer))).append(',').append(name(payer)).append(',');
      text.append(plan.banks().get(bank(payee))).append(',').append(name(payee)).append(',');
      text.append(BigDecimal.valueOf(cents, 2)).append('\n');
    });
    return text.toString().getBytes(UTF_8);
  }

  /** After this many batches, the order of their owners repeats. */
  private int turnBatches() {
    return 2 * (plan.banks().size() - 1);
  }

  private void tracer(int batch, int sign, Rows rows) {
    SplittableRandom random = new SplittableRandom(Hashing.mix(plan.seed(), batch, 3));
    rows.row(
        anyAccount(owner(batch), random),
        bankOf.length + batch,
        sign * random.nextLong(100, 10_000));
  }
}
