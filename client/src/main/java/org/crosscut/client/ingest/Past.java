package org.crosscut.client.ingest;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.ingest.LoadNote.Word;
import org.crosscut.client.ingest.Spool.Kind;
import org.crosscut.ledger.Load;

/** What a file's banks remember of earlier loads, and which of those this run goes on with. */
final class Past {
  /** A note of release 0.5: the bank's owned rows, their digest, and whether it had a load id. */
  private static final Pattern FORMER_NOTE =
      Pattern.compile("file/(\\d{1,18})/(\\p{XDigit}{1,16})/(true|false)/.*");

  private static final Predicate<String> OF_NAME =
      Pattern.compile("\\p{XDigit}{32}").asMatchPredicate();
  private static final int ID_DIGITS = 32;
  private static final long UNKNOWN_NAME = 1;

  /**
   * A file's load at one bank.
   *
   * @param isFormer whether release 0.5 made it, whose note says nothing of other banks
   * @param hasSameIds whether it had these rows with ids, when the members were others
   */
  private record Earlier(
      Share share, Load load, LoadNote note, boolean isFormer, boolean hasSameIds) {
    boolean hasSameRows() {
      return hasSameIds || note.part() == share.content.lastingDigest();
    }
  }

  private final CheckedFile file;
  private final List<Share> shares;
  private final String loadId;
  private final long whole;
  private final long members;
  private final long source;
  private final long name;

  /** Newest first. */
  private final List<Earlier> all;

  /** The load that this run goes on with, at each bank that has it. */
  private final Map<Share, Earlier> continued = new HashMap<>();

  private final boolean isRepeat;
  private final Set<Integer> daysAgain;

  Past(CheckedFile file, List<Share> shares, Ingest.Order order) {
    this.file = file;
    this.shares = shares;
    loadId = file.hasIds() ? "" : order.loadId();
    whole = file.contents().stream().mapToLong(CheckedFile.Content::lastingDigest).sum();
    members = digest(hex(String.join(",", file.banks())));
    source = digest(hex(order.source()));
    name = loadId.isEmpty() ? 0 : digest(hex(loadId));
    all =
        shares.stream()
            .flatMap(share ->
                share.holdings.loads().reversed().stream()
                    .flatMap(load -> read(share, load).stream()))
            .sorted(Comparator.comparingLong(earlier -> -earlier.load.beganMillis()))
            .toList();
    List<Earlier> same =
        all.stream()
            .filter(earlier -> earlier.hasSameRows() && earlier.note.source() == source)
            .filter(earlier -> name == 0 || earlier.note.name() == name)
            .toList();
    same.stream()
        .filter(this::isWholeFile)
        .findFirst()
        .ifPresentOrElse(this::goOnWith, () -> goOnWithParts(same));
    isRepeat = !continued.isEmpty();
    if (!isRepeat && order.doubts() == Doubts.SAVED) {
      // The file of a killed load has changed. Only the rows that that load added are saved.
      all.stream()
          .filter(earlier -> hasThisName(earlier) && earlier.note.word() == Word.FURTHER)
          .findFirst()
          .ifPresent(this::goOnWith);
    }
    daysAgain =
        continued.values().stream().flatMap(one -> one.note.again().stream()).collect(toSet());
  }

  private static String hex(String text) {
    return new Sha256().add(text).hex().substring(0, ID_DIGITS);
  }

  private static long digest(String hex) {
    return Long.parseUnsignedLong(hex, 0, 16, 16);
  }

  private Optional<Earlier> read(Share share, Load load) {
    Matcher former = FORMER_NOTE.matcher(load.note());
    if (!former.matches()) {
      return LoadNote.of(load.note(), file.days())
          .map(note -> new Earlier(share, load, note, false, hasSameIds(share, note)));
    }
    CheckedFile.Content content = share.content;
    long owned = Long.parseLong(former.group(1));
    // Under --resume, a load with a name had the id of one without.
    boolean byName = OF_NAME.test(load.id());
    long itsName =
        byName ? digest(load.id()) : Boolean.parseBoolean(former.group(3)) ? UNKNOWN_NAME : 0;
    boolean same =
        byName
            ? Long.parseUnsignedLong(former.group(2), 16) == content.ownedDigest()
                && (owned > 0 || itsName == name)
            : load.id().equals("%x-%x".formatted(content.digest(), content.rows(Kind.OWNED)));
    LoadNote note =
        new LoadNote(
            0,
            same ? content.lastingDigest() : 0,
            0,
            members,
            source,
            itsName,
            LoadNote.Extent.UNKNOWN,
            byName && added(load) < owned ? Word.FURTHER : Word.NONE,
            byName ? file.days() : Set.of());
    return Optional.of(new Earlier(share, load, note, true, false));
  }

  private boolean hasSameIds(Share share, LoadNote note) {
    return note.members() != members
        && note.withoutBanks() != 0
        && note.withoutBanks() == share.content.withoutBanks()
        && note.extent().rows() == file.extent().rows();
  }

  private static long added(Load load) {
    return Math.max(0, load.next() - 1);
  }

  /** A bank that has joined or left since has changed which banks the file goes to. */
  private boolean isWholeFile(Earlier one) {

    return one.note.whole() == whole
        || (one.note.members() != members
            && (one.hasSameIds || one.note.extent().mayBe(file.extent()))
            && all.stream()
                .allMatch(other -> other.hasSameRows() || !other.load.id().equals(one.load.id())));
  }

  private void goOnWith(Earlier one) {
    all.stream()
        .filter(other -> other.load.id().equals(one.load.id()))
        .forEach(other -> continued.put(other.share, other));
  }

  /** The same rows may once come as each bank's own file, and once as one for all. */
  private void goOnWithParts(List<Earlier> same) {
    same.stream()
        .filter(one ->
            one.isFormer || file.input.holder().isPresent() || one.note.whole() == one.note.part())
        .forEach(one -> continued.putIfAbsent(one.share, one));
    if (continued.size() < shares.size()) {
      continued.clear();
      same.stream().filter(one -> one.isFormer && name != 0).findFirst().ifPresent(this::goOnWith);
      if (!continued.values().stream().allMatch(Earlier::hasSameRows)) {
        continued.clear();
      }
    }
  }

  private boolean hasThisName(Earlier earlier) {
    return name != 0 && earlier.note.name() == name;
  }

  /** Whether the file is an earlier load again. */
  boolean isRepeat() {
    return isRepeat;
  }

  /** Whether it has a {@code --load-id} under which it was not loaded before. */
  boolean isNewlyNamed() {
    return name != 0 && !isRepeat;
  }

  /** Whether another file was loaded under its {@code --load-id}. */
  boolean isNameTaken() {
    return !isRepeat && all.stream().anyMatch(this::hasThisName);
  }

  /** Whether it was loaded before under any load id, or from any source. */
  boolean knowsRows() {
    Set<Share> knowing =
        all.stream()
            .filter(one -> one.hasSameRows() && (one.isFormer || isWholeFile(one)))
            .map(Earlier::share)
            .collect(toSet());
    return knowing.size() == shares.size();
  }

  /** Whether release 0.5 resumed it under some load id, which may be this one. */
  boolean mayHaveHadThisName() {
    return all.stream().anyMatch(one -> one.hasSameRows() && one.note.name() == UNKNOWN_NAME);
  }

  boolean hasNamedLoads() {
    return all.stream().anyMatch(earlier -> earlier.note.name() != 0);
  }

  /** Whether a bank's last load is one of release 0.5 that may be this file's, and was killed. */
  boolean mayBeInterrupted() {
    return !isRepeat
        && name == 0
        && all.stream()
            .anyMatch(one ->
                one.isFormer
                    && one.hasSameRows()
                    && one.load.equals(one.share.holdings.loads().getLast()));
  }

  /** Whether its first run was told that rows which equal saved ones are those. */
  boolean wasResumed() {
    return continued.values().stream().anyMatch(earlier -> earlier.note.word() == Word.SAME);
  }

  /**
   * Whether a load that began later may have taken this one's unsaved rows of a day for its own.
   */
  boolean mayBeFinishedByAnother(Share share, int day) {
    long began =
        continued.values().stream()
            .mapToLong(one -> one.load.beganMillis())
            .min()
            .orElse(Long.MAX_VALUE);
    return all.stream()
        .takeWhile(other -> other.load.beganMillis() >= began)
        .filter(other -> other.share.equals(share) && !other.load.id().equals(id(share)))
        .anyMatch(other -> !other.note.again().contains(day));
  }

  /** Whether this load has added as many rows at a bank as it has for it. */
  boolean isComplete(Share share) {
    Earlier earlier = continued.get(share);
    return earlier != null && added(earlier.load) >= share.content.allRows();
  }

  /** Whether release 0.5 began this load at a bank, and so did not record a {@code --resume}. */
  boolean isFormer(Share share) {
    Earlier earlier = continued.get(share);
    return earlier != null && earlier.isFormer;
  }

  /** The days that its first run chose to add beside equal rows. */
  Set<Integer> daysAgain() {
    return daysAgain;
  }

  /** The same as one bank has it. Empty if the load has not begun there. */
  Optional<Set<Integer>> daysAgainAt(Share share) {
    return Optional.ofNullable(continued.get(share)).map(earlier -> earlier.note.again());
  }

  /** The id of this run's load at a bank. */
  String id(Share share) {
    if (!continued.isEmpty()) {
      return continued.getOrDefault(share, continued.values().iterator().next()).load.id();
    }
    return name != 0 && !isNameTaken() ? hex(loadId) : "%x-%x-%x".formatted(whole, source, name);
  }

  LoadNote note(Share share, Word word, Set<Integer> again) {
    return new LoadNote(
        whole,
        share.content.lastingDigest(),
        share.content.withoutBanks(),
        members,
        source,
        name,
        file.extent(),
        word,
        again);
  }
}
