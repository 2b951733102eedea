package org.crosscut.lab.generate;

import java.math.BigInteger;
import java.util.Locale;
import org.crosscut.base.Hashing;

/**
 * How generated accounts are spelled. An id's order says nothing of its cluster, yet the account
 * can be worked out from it, so labels are scored without a table of names.
 */
public enum AccountIds {
  /** AC and ten digits. */
  NUMBERS,
  /** German IBANs of 22 characters, with the right check digits. */
  IBAN,
  /** 36 characters that look random throughout. */
  UUID;

  private static final long TEN_DIGITS = 10_000_000_000L;

  /** Coprime with ten, so multiplying by it permutes the ten-digit numbers. */
  private static final long STEP = 3_141_592_653L;

  private static final long INVERSE_STEP =
      BigInteger.valueOf(STEP).modInverse(BigInteger.valueOf(TEN_DIGITS)).longValueExact();

  private static final long FIRST_BANK_CODE = 37_040_000;

  /** DE00, as ISO 13616 moves it to the end for the check. */
  private static final long COUNTRY = 131_400;

  public String name(int bank, int account) {
    CsvRows text = new CsvRows(this);
    write(text, bank, account);
    return text.toString();
  }

  void write(CsvRows out, int bank, long account) {
    long number = times(account + 1, STEP);
    switch (this) {
      case NUMBERS -> {
        out.text("AC");
        out.number(number, 10);
      }
      case IBAN -> {
        long local = (FIRST_BANK_CODE + bank) * TEN_DIGITS + number;
        out.text("DE");
        out.number(98 - (local % 97 * 1_000_000 + COUNTRY) % 97, 2);
        out.number(local, 18);
      }
      case UUID -> {
        long high = Hashing.mix(0, account);
        out.text(new java.util.UUID(high, Hashing.mix(1, high) ^ account).toString());
      }
    }
  }

  /** The {@linkplain Dataset#serial number} that this id spells. */
  public long account(String id) {
    if (this == UUID) {
      java.util.UUID bits = java.util.UUID.fromString(id);
      return bits.getLeastSignificantBits() ^ Hashing.mix(1, bits.getMostSignificantBits());
    }
    long number = Long.parseLong(id, Math.max(0, id.length() - 10), id.length(), 10);
    return times(number, INVERSE_STEP) - 1;
  }

  /** Modulo ten digits, and in two halves of five, as the whole product would overflow. */
  private static long times(long number, long factor) {
    long upper = number / 100_000 * factor % TEN_DIGITS * 100_000;
    return (upper + number % 100_000 * factor) % TEN_DIGITS;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
