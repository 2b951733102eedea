package org.crosscut.client.input;

import java.math.BigDecimal;
import java.util.Collection;

/** Some rows, and what they are worth. */
public record Sum(long rows, BigDecimal amount) {
  public static final Sum NONE = new Sum(0, BigDecimal.ZERO);

  public static Sum of(Collection<Sum> parts) {
    return parts.stream().reduce(NONE, Sum::plus);
  }

  public Sum plus(Sum more) {
    return new Sum(rows + more.rows, amount.add(more.amount));
  }

  public Sum minus(Sum part) {
    return new Sum(rows - part.rows, amount.subtract(part.amount));
  }

  String worth() {
    return "worth " + amount.stripTrailingZeros().toPlainString();
  }

  @Override
  public String toString() {
    return "%,d %s".formatted(rows, worth());
  }
}
