package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link Ledger} holds, so that a restore can replace it in one step. A checkpoint is
 * the file {@code ledger.manifest}, version 7, 9 once it is guarded, 10 once it has had changes, or
 * 11 once it has had times, beside the files that it names:
 *
 * <pre>
 * Manifest = Envelope(Books [AccountsAhead] Peers currency:string Watermark Sources Ways Loads
 *                     KeyTable SavedNames [hasChanges:u8 TimedRows])
 * </pre>
 */
final class LedgerState implements AutoCloseable {
  private static final String MANIFEST_FILE = "ledger.manifest";
  private static final String FORMAT = "crosscut.ledger";
  private static final int VERSION = 7;
  private static final int VERSION_OF_GUARDS = 8;

  /** It numbers the files with updates, and has further bits in shelves and saved rows. */
  private static final int VERSION_OF_REVISIONS = 9;

  /** Its names may be row keys and claims, which release 0.6 would misread. */
  private static final int VERSION_OF_CHANGES = 10;

  private static final int NEWEST = 11;

  /** A key takes more heap than a row, and they come far more slowly. */
  private static final int ROWS_A_KEY = 8;

  /** A second of the apply thread. A file's batches that are sent in order stay far below it. */
  private static final long MOST_COPIES = 16_000_000;

  final Scratch scratch;
  final Books books;
  final Peers peers;
  final KeyTable keys;
  final SavedNames names;
  final EarlyReceipts earlyReceipts;
  final TimedRows timed;
  final Sources sources = new Sources();
  final Ways ways = new Ways();
  final Loads loads = new Loads();
  final Postings.Block block = new Postings.Block();

  /** Replaced whenever accounts are numbered anew. */
  ArmedAccounts.Bell bell = new ArmedAccounts.Bell();

  volatile Watermark watermark = Watermark.ofRowsAlone(0);
  private volatile String currency = "";

  /** Whether the log has had an entry that release 0.5 cannot read, and so has left its rules. */
  volatile boolean guarded;

  /** Whether a batch of changes has been saved. */
  private boolean hasChanges;

  /** Null until the log names the members. Its state for rounds keeps them across a restore. */
  volatile @Nullable Members seated;

  LedgerState(Members members, Scratch scratch, int memtableRows) {
    this.scratch = scratch;
    books = new Books(members.names(), members.self(), scratch, memtableRows);
    peers = new Peers(members);
    keys = new KeyTable(scratch, Math.ceilDiv(memtableRows, ROWS_A_KEY), books.ages());
    names = new SavedNames(scratch, memtableRows, books, () -> guarded);
    timed = new TimedRows(books, scratch, memtableRows);
    earlyReceipts =
        new EarlyReceipts(names, books, scratch, Math.ceilDiv(memtableRows, ROWS_A_KEY));
  }

  /** Takes in the time that an entry proves. This comes before the entry's other effects. */
  void age(long position, Stamp stamp) {
    books.age(position, stamp);
    timed.age();
    keys.forgetOld();
    if (loads.isFull()) loads.forgetStreamsUpTo(books.ages().olderThan(KeyTable.KEPT_MILLIS));
    names.keepWithinLimit(stamp);
  }

  Verdict apply(long position, Stamp stamp, Entry.Change change) throws IOException {
    switch (change) {
      case Entry.Guards _ -> guard();
      case Batch batch -> {
        if (batch.guarded()) guard();
        return apply(position, stamp, batch);
      }
      case Entry.Source source -> sources.set(source, position);
      case Entry.Currency adopted -> adoptCurrency(adopted.code());
      case Entry.Limit limit -> names.limit(limit.names());
      case Entry.TimedDays days -> {
        guard();
        timed.keep(days.days());
      }
      case Entry.Sweep sweep -> sweep(sweep.leftBanks());
    }
    return Verdict.done(position);
  }

  private void guard() {
    if (guarded) return;
    guarded = true;
    Members members = seated;
    if (members != null && ways.hasOutside()) loads.assumeOutsiders(members.names().size());
  }

  private void sweep(BitSet leftBanks) {
    if (books.canSweep(leftBanks)) {
      ways.sweep(books.accounts().extent());
      books.sweep(leftBanks);
      bell = new ArmedAccounts.Bell();
    }
  }

  /** Saves the batch, unless its key is known or it is refused. */
  private Verdict apply(long position, Stamp stamp, Batch batch) throws IOException {
    Verdict.Saved known = keys.find(batch.keyDigest());
    if (known != null) {
      return known;
    }
    Receipt receipt;
    try {
      receipt = decideAndSave(batch, position, stamp);
    } catch (Refused refused) {
      return new Verdict.Unsaved(refused.refusal());
    }
    Verdict.Saved saved = new Verdict.Saved(batch.bodyDigest(), receipt);
    keys.add(batch.keyDigest(), saved, position);
    if (batch.way().isById() && batch.sender().recovery().mayBeOutOfTurn()) {
      keys.add(Turns.outOfTurn(batch.keyDigest()), saved, position);
    }
    if (batch.revised() && batch.sender().recovery().turn() == Recovery.Turn.IN_ORDER) {
      keys.add(Turns.inReplay(batch.keyDigest()), saved, position);
    }
    return saved;
  }

  private Receipt decideAndSave(Batch batch, long position, Stamp stamp) throws IOException {
    Load.Part part = batch.part();
    Load stream = part == null || part.isOfTopic() ? null : loads.stream(part.id());
    Load hasAll =
        part != null && stream != null && stream.missing(part.rows()).isEmpty() ? stream : null;
    // Only an id, or a payment with a non-member, can show that a saved offset has news.
    if (hasAll != null
        && !(batch.guarded()
            && (ways.hasOutside() || batch.way().isById() || batch.way().isKeyed()))) {
      return replay(batch, hasAll.position());
    }
    Decision decision = begin(batch, false);
    decision.find();
    decision.decideNext(batch.count());
    if (decision.copiesInAll > MOST_COPIES) {
      throw new Refused(
          Refusal.of(Refusal.BAD_BATCH, "its copies are too far ahead; send the earlier first"));
    }
    return hasAll != null && decision.repeated == batch.count()
        ? replay(batch, hasAll.position())
        : save(decision, position, stamp);
  }

  /** A batch whose offsets are all saved is answered as a key's second batch is. */
  private static Receipt replay(Batch batch, long position) {
    int[] rows = new int[4];
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      row.read(batch.rows(), in, index);
      rows[row.isVoid ? 2 : row.role.isOutside() ? 3 : row.role == Role.OWNED ? 0 : 1]++;
    }
    return new Receipt(position, rows[0], rows[1], 0, 0, rows[2], rows[3], true);
  }

  Decision begin(Batch batch, boolean dryRun) {
    check(batch, dryRun);
    return Decision.of(this, batch);
  }

  /**
   * @throws Refused for what is wrong with the batch as a whole
   */
  void check(Batch batch, boolean dryRun) {
    if (!books.has(batch.known())) {
      throw new Refused(Refusal.of(Refusal.OTHER_NUMBERS, "the accounts have other numbers here"));
    }
    if (guarded && !batch.guarded()) {
      throw new Refused(Refusal.of(Refusal.STALE_RULES, "the site's level has just risen"));
    }
    Members members = seated;
    if (members != null && !members.areThoseOf(batch)) {
      throw new Refused(Refusal.of(Refusal.STALE_RULES, "the members have just changed"));
    }
    FileLoad file = batch.file();
    if (file != null && !loads.admits(file, dryRun)) {
      throw new Refused(
          Refusal.of(
              Refusal.STALE_BASIS,
              "another file has been saved from since this one was checked; check it again"));
    }
    if (file == null
        && sources.get(batch.sender().source()).position() != batch.sender().profileAt()) {
      throw new Refused(Refusal.of(Refusal.STALE_RULES, "the source's profile has just changed"));
    }
    if (batch.part() != null) loads.requireNext(batch.part());
    if (batch.part() != null && !loads.hasRoomFor(batch.part())) {
      throw new Refused(
          Refusal.of(
              Refusal.BAD_BATCH,
              "the bank knows too many streams and gaps in them; go on with one, without a gap"));
    }
    if (!currency.isEmpty() && !batch.currency().isEmpty() && !currency.equals(batch.currency())) {
      throw new Refused(
          Refusal.of(
              Refusal.CURRENCY,
              "this is in %s, but the cluster keeps %s. Convert the amounts first"
                  .formatted(batch.currency(), currency)));
    }
  }

  private Receipt save(Decision decision, long position, Stamp stamp) {
    Batch batch = decision.batch;
    hasChanges |= batch.way().isKeyed();
    Postings postings = new Postings(this, batch, position, stamp);
    decision.postAll(postings);
    postings.finish();
    Receipt receipt = decision.receipt(position);
    adoptCurrency(batch.currency());
    if (!batch.sender().disjointFrom().isEmpty()) {
      sources.declare(batch.sender().source(), batch.sender().disjointFrom());
    }
    if (batch.part() != null) {
      loads.add(batch.part(), position, stamp, batch.guarded());
      if (receipt.outside() > 0 && decision instanceof ByOffset) {
        loads.addOutsiders(batch.part().id(), batch.banks(), batch.part().rows().last());
      }
    }
    if (batch.file() != null) {
      loads.add(batch.file(), batch.keyDigest(), receipt, decision.shares(), stamp);
      if (batch.revised()) loads.addChangeFile(batch.file());
    }
    watermark = watermark.after(batch.keyDigest(), receipt);
    return receipt;
  }

  String currency() {
    return currency;
  }

  void adoptCurrency(String code) {
    currency = currency.isEmpty() ? code : currency;
  }

  Holdings holdings() {
    return new Holdings(currency, loads.basis(), watermark.rows(), loads.all());
  }

  boolean holds(Watermark earlier) throws IOException {
    return watermark.rows() >= earlier.rows()
        && (earlier.position() == 0 || keys.savedAt(earlier.key(), earlier.position()));
  }

  /** Only a cut erases rows, so only here does what was known of them go too. */
  void cut(long round, long position, Stamp stamp, int windowDays, Clocks clocks) {
    books.cut(round, position, stamp, windowDays, clocks, peers.totals());
    timed.forgetOld();
    names.forgetErased(stamp);
    books.releaseAccounts(names::hasShelf);
    ways.forget(bin -> books.isErased(bin) && books.lastPosition(bin) <= names.agedUpTo());
    long aged = books.ages().olderThan(KeyTable.KEPT_MILLIS);
    if (guarded) ways.discount(books::isErased);
    long erased = guarded ? books.allErasedBefore() : books.erasedBefore();
    loads.forgetStreamsUpTo(Math.min(aged, erased - 1));
  }

  boolean compact() {
    boolean hasTidyTimes = timed.compact();
    return books.compact() && hasTidyTimes && keys.isTidy() && names.table().isTidy();
  }

  void checkpoint(Path folder) throws IOException {
    ByteWriter manifest = new ByteWriter();
    books.checkpoint(folder, manifest);
    if (guarded) books.ahead().write(manifest);
    peers.write(manifest);
    watermark.write(manifest.writeString(currency));
    sources.write(manifest, guarded);
    ways.write(manifest, guarded);
    loads.write(manifest, guarded);
    if (guarded) loads.writeChangeFiles(manifest);
    keys.checkpoint(folder, manifest);
    names.checkpoint(folder, manifest);
    int version = hasChanges ? VERSION_OF_CHANGES : guarded ? VERSION_OF_REVISIONS : VERSION;
    if (timed.isUsed()) {
      timed.checkpoint(folder, manifest.writeBoolean(hasChanges));
      version = NEWEST;
    }
    Files.write(folder.resolve(MANIFEST_FILE), Envelope.seal(FORMAT, version, manifest.toArray()));
  }

  /** Fills a new state from a checkpoint. */
  void restore(Path folder) throws IOException {
    Path file = folder.resolve(MANIFEST_FILE);
    byte[] sealed = Files.readAllBytes(file);
    int version =
        UnsupportedFormat.at(file, () -> Envelope.version(FORMAT, VERSION, NEWEST, sealed));
    ByteReader manifest = Envelope.read(FORMAT, version, sealed);
    guarded = version >= VERSION_OF_GUARDS;
    books.restore(folder, manifest);
    if (guarded) books.ahead().read(manifest);
    peers.read(manifest);
    currency = manifest.readString();
    watermark = Watermark.read(manifest);
    sources.read(manifest, guarded);
    ways.read(manifest, guarded);
    loads.read(manifest, guarded);
    hasChanges = version == VERSION_OF_CHANGES;
    if (version >= VERSION_OF_REVISIONS) loads.readChangeFiles(manifest);
    keys.restore(folder, manifest);
    names.restore(folder, manifest);
    if (version == NEWEST) {
      hasChanges = manifest.readBoolean();
      timed.restore(folder, manifest);
    }
    manifest.expectEnd();
  }

  @Override
  public void close() {
    timed.close();
    books.close();
    names.close();
    earlyReceipts.close();
    keys.close();
  }
}
