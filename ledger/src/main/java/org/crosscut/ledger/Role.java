package org.crosscut.ledger;

/** What a transfer is to the bank that is sent it. */
enum Role {
  /** Its payer is here, and its payee at a member. Only these add weight. */
  OWNED(0),
  /** Its payee is here, and its payer at another member. */
  MIRROR(1),
  /** Its payer is here, and its payee at no member. */
  TO_OUTSIDER(2),
  FROM_OUTSIDER(3);

  private static final Role[] BY_CODE = {OWNED, MIRROR, TO_OUTSIDER, FROM_OUTSIDER};

  /** The two bits that stand for it on disk. */
  final int code;

  Role(int code) {
    this.code = code;
  }

  /** From the low two bits. */
  static Role of(int flags) {
    return BY_CODE[flags & 3];
  }

  /** Whether the bank keeps the payer's id, and not just a tag of it. */
  boolean knowsPayer() {
    return this == OWNED || this == TO_OUTSIDER;
  }

  boolean knowsPayee() {
    return this != TO_OUTSIDER;
  }

  /** The role that the same transfer has while the other bank is no member. */
  Role outside() {
    return knowsPayer() ? TO_OUTSIDER : FROM_OUTSIDER;
  }

  boolean isOutside() {
    return this == outside();
  }
}
