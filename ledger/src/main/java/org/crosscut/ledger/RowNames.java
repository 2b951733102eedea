package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Set;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.NameParts;
import org.crosscut.ledger.rows.Profile.Scope;
import org.crosscut.ledger.store.Decimal;

/**
 * The SHA-256 digests by which a bank knows keys, bodies and rows again. They are stored, so they
 * never change. It belongs to one thread.
 *
 * <pre>
 * By id      = way:u8 minus:u8 [day:u32] [payer:bytes [payee:bytes]] [source:bytes] id:string
 * By bank    = way+16:u8 minus:u8 [day:u32] [source:bytes] id:string bank:string
 * By account = way+32:u8 minus:u8 [day:u32] account:bytes [source:bytes] id:string
 * By row key = 112:u8 source:bytes key:string
 * By content = way:u8 day:u32 payer:bytes payee:bytes (amount:Decimal | 255:u8 written:string)
 * way        = 0 for undated rows, 1 for dated ones, or 8 for ids plus 1, 2, 4 by day, account, source
 * </pre>
 *
 * <p>The amount has no trailing zeros. Most rows fit one block of the digest. Neither has the
 * banks, which {@link NameSlots} mixes in.
 */
final class RowNames {
  private static final int BY_DAY = 1;
  private static final int BY_ACCOUNT = 2;
  private static final int BY_SOURCE = 4;
  private static final int BY_ID = 8;
  private static final int BY_BANK = 16;
  private static final int BY_OWN_ACCOUNT = 32;
  private static final int BY_ROW_KEY = 112;
  private static final int WRITTEN = 255;

  private final MessageDigest sha = sha256();
  private final byte[] digest = new byte[32];
  private final int way;
  private final NameParts ofPayer;
  private final NameParts ofPayee;
  private final byte[] source;
  private final ByteWriter message = new ByteWriter();
  private final Decimal amount = new Decimal();
  private final Long2IntOpenHashMap equalReceipts = new Long2IntOpenHashMap(0);

  RowNames(Way way, String source, Set<Scope> scope) {
    int scopes =
        (scope.contains(Scope.DAY) ? BY_DAY : 0)
            | (scope.contains(Scope.ACCOUNT) ? BY_ACCOUNT : 0)
            | (scope.contains(Scope.SOURCE) ? BY_SOURCE : 0);
    this.way = way.isById() ? BY_ID | scopes : way.equals(Way.DATED_ROWS) ? 1 : 0;
    this.source = source.getBytes(UTF_8);
    // The account that stands in for a non-member is mixed in as a bank is.
    ofPayer = NameParts.of(scope, false, false);
    ofPayee = NameParts.of(scope, false, true);
  }

  static byte[] ofKey(String key) {
    return Arrays.copyOf(sha256().digest(key.getBytes(UTF_8)), Batch.KEY_DIGEST_BYTES);
  }

  static long ofBody(byte[] csv) {
    return (long) Packed.LONGS.get(sha256().digest(csv), 0);
  }

  static long ofContent(SavedRow.Content row) {
    ByteWriter text = new ByteWriter().writeByte(row.role().code);
    text.writeByte(row.payer().bank()).writeBytes(row.payer().id());
    text.writeByte(row.payee().bank()).writeBytes(row.payee().id());
    return ofBody(text.writeString(row.amount().stripTrailingZeros().toString()).toArray());
  }

  /** A check of an amount as it was written, which is never 0. */
  int ofWritten(String written) {
    message.clear().writeString(written);
    finish();
    int check = (int) Packed.INTS.get(digest, 0);
    return check == 0 ? 1 : check;
  }

  /** {@code payeesEntry} is as {@link NameParts#of} has it. */
  void nameById(Transfer row, String id, AccountId payer, AccountId payee, boolean payeesEntry) {
    spell(way, payeesEntry ? ofPayee : ofPayer, row.amount.signum() < 0, row.day, id, payer, payee);
    name(row);
  }

  /**
   * Gives a row that has just been named by its id each {@link Alias} that applies.
   *
   * @param payeeIsHere whether the payee's statement is at this bank
   * @param outsider the name of the payer's bank if that is or was no member, or else ""
   */
  void addAliases(
      Transfer row,
      String id,
      AccountId payer,
      AccountId payee,
      boolean payeesEntry,
      boolean payeeIsHere,
      String outsider) {
    NameParts parts = payeesEntry ? ofPayee : ofPayer;
    boolean minus = row.amount.signum() < 0;
    row.clearAliases();
    if (ofPayee.payee() && (payeeIsHere || payeesEntry)) {
      spell(way, payeesEntry ? ofPayer : ofPayee, minus, row.day, id, payer, payee);
      name(row, Alias.OTHER_ENTRY);
    }
    if (row.amount.signum() == 0) {
      spell(way, parts, true, row.day, id, payer, payee);
      name(row, Alias.REVERSAL);
    }
    // With ids by account, another account's row is another payment.
    if (!outsider.isEmpty() && !parts.payer()) {
      spell(way | BY_BANK, parts, minus, row.day, id, payer, payee);
      message.writeString(outsider);
      name(row, Alias.BY_BANK);
    }
  }

  /** Gives a non-member's receipt the alias by its account here, which {@link Renames} records. */
  void addLead(Transfer row, String id, AccountId own) {
    if (row.role != Role.FROM_OUTSIDER || !ofPayer.payer()) return;
    NameParts parts = new NameParts(ofPayer.day(), true, false, ofPayer.source());
    spell(way | BY_OWN_ACCOUNT, parts, row.amount.signum() < 0, row.day, id, own, own);
    name(row, Alias.BY_OWN_ACCOUNT);
  }

  void nameByRowKey(Transfer row, String key) {
    message.clear().writeByte(BY_ROW_KEY).writeBytes(source).writeString(key);
    name(row);
  }

  /** Gives a change the names that {@link PlainNames} goes by. */
  void addPlainNames(
      Transfer row, String id, AccountId payer, AccountId payee, boolean payeesEntry) {
    boolean minus = row.amount.signum() < 0;
    NameParts parts = payeesEntry ? ofPayee : ofPayer;
    spell(way, parts, minus, row.day, id, payer, payee);
    name(row, Alias.ID);
    spell(way, parts, !minus, row.day, id, payer, payee);
    name(row, Alias.OTHER_SIGN);
    if (ofPayee.payee()) {
      spell(way, payeesEntry ? ofPayer : ofPayee, minus, row.day, id, payer, payee);
      name(row, Alias.OTHER_ENTRY);
    }
  }

  /** Names a receipt among rows with ids by its content, and by how many equal ones precede it. */
  void nameWithoutId(Transfer row, AccountId payer, AccountId payee) {
    row.clearAliases();
    row.version = Facts.NO_VERSION;
    nameByContent(row, "", payer, payee);
    message.writeInt(equalReceipts.addTo(row.low, 1));
    name(row);
  }

  private void spell(
      int kind,
      NameParts parts,
      boolean minus,
      int day,
      String id,
      AccountId payer,
      AccountId payee) {
    message.clear().writeByte(kind).writeBoolean(minus);
    if (parts.day()) message.writeInt(day);
    if (parts.payer()) add(payer);
    if (parts.payee()) add(payee);
    endWith(id);
  }

  private void endWith(String id) {
    if (ofPayer.source()) message.writeBytes(source);
    message.writeString(id);
  }

  /** {@code written} is the amount before it was converted, or "". */
  void nameByContent(Transfer row, String written, AccountId payer, AccountId payee) {
    message.clear().writeByte(way).writeInt(row.day);
    add(payer);
    add(payee);
    if (written.isEmpty()) {
      amount.setWithoutTrailingZeros(row.amount).write(message, false);
    } else {
      message.writeByte(WRITTEN).writeString(written);
    }
    name(row);
  }

  private void name(Transfer row) {
    finish();
    row.high = (int) Packed.INTS.get(digest, 0);
    row.low = (long) Packed.LONGS.get(digest, Integer.BYTES);
  }

  private void name(Transfer row, Alias alias) {
    finish();
    row.set(
        alias, (int) Packed.INTS.get(digest, 0), (long) Packed.LONGS.get(digest, Integer.BYTES));
  }

  private void add(AccountId account) {
    message
        .writeVarInt(account.to - account.from)
        .writeRaw(account.bytes, account.from, account.to);
  }

  private void finish() {
    try {
      sha.update(message.lendArray(), 0, message.size());
      sha.digest(digest, 0, digest.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
