package org.crosscut.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.lab.generate.Dataset;

/** Live transfers among a dataset's accounts: bank 0 owns half, and a few payees are very busy. */
final class SkewedTraffic {
  private static final int BUSY_ACCOUNTS = 5;
  private static final double BUSY_SHARE = 0.2;
  private static final double CROSS_BANK_SHARE = 0.15;

  /** The accounts that one account pays, so that the graph keeps its shape however long it runs. */
  private static final int USUAL_PAYEES = 2;

  private final int[][] accountsOf;

  SkewedTraffic(Dataset dataset) {
    accountsOf =
        IntStream.range(0, dataset.banks())
            .mapToObj(bank ->
                IntStream.range(0, dataset.accounts())
                    .filter(account -> dataset.bank(account) == bank)
                    .toArray())
            .toArray(int[][]::new);
  }

  int bank(SplittableRandom random) {
    return random.nextBoolean() ? 0 : random.nextInt(1, accountsOf.length);
  }

  String account(int bank, SplittableRandom random) {
    return name(bank, random.nextInt(accountsOf[bank].length));
  }

  byte[] batch(int bank, int rows, SplittableRandom random) {
    StringBuilder csv = new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n");
    for (int row = 0; row < rows; row++) {
      int payer = random.nextInt(accountsOf[bank].length);
      int toBank = random.nextDouble() < CROSS_BANK_SHARE ? otherBank(bank, random) : bank;
      int payee =
          random.nextDouble() < BUSY_SHARE
              ? random.nextInt(BUSY_ACCOUNTS)
              : payer + 1 + random.nextInt(USUAL_PAYEES);
      csv.append("bank").append(bank).append(',').append(name(bank, payer));
      csv.append(",bank").append(toBank).append(',').append(name(toBank, payee));
      csv.append(',').append(random.nextInt(1, 20)).append('.').append(random.nextInt(10, 100));
      csv.append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private int otherBank(int bank, SplittableRandom random) {
    return (bank + random.nextInt(1, accountsOf.length)) % accountsOf.length;
  }

  private String name(int bank, int index) {
    return Dataset.accountName(accountsOf[bank][index % accountsOf[bank].length]);
  }
}
