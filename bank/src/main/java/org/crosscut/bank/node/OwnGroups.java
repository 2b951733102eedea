package org.crosscut.bank.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosscut.bank.groups.GroupTable;
import org.crosscut.bank.groups.GroupTable.Member;
import org.crosscut.bank.traces.TraceBook;
import org.crosscut.ledger.LabelTable;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.site.http.Dismissals.Lead;
import org.crosscut.site.http.GroupRoutes.Marks;
import org.crosscut.site.http.GroupRoutes.Side;
import org.crosscut.site.http.Opened;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.jspecify.annotations.Nullable;

/**
 * Sets a clustering's groups, which must be ready, against what only this bank knows: its members,
 * its watches and alerts, and its decisions of earlier nights.
 */
final class OwnGroups {
  /** A group that was decided on, and how many of its marks are in one of this clustering. */
  private record Forebear(String id, Likeness likeness, int hits) {}

  /** What is known of one group beyond its row. */
  private static final class Ties {
    final List<Forebear> forebears = new ArrayList<>(0);
    int watched;
    int alerted;

    @Nullable String attention() {
      if (watched + alerted == 0) return null;
      List<String> parts = new ArrayList<>();
      if (watched > 0) parts.add(accounts(watched) + " on the watchlist");
      if (alerted > 0) parts.add(accounts(alerted) + " with an alert");
      return "It has " + String.join(" and ", parts) + ".";
    }

    private static String accounts(int count) {
      return count == 1 ? "an account" : count + " accounts";
    }
  }

  /**
   * One group as a lead. Its decisions may be kept under the id that it had on an earlier night.
   */
  record Seen(Lead lead, @Nullable String attention) {}

  private final LabelTables tables;
  private final FileStore files;
  private final Desk desk;
  private final TraceBook traces;
  private final Opened<Clustering, GroupRoll> rolls;

  OwnGroups(
      ServedClusterings served, LabelTables tables, FileStore files, Desk desk, TraceBook traces) {
    this.tables = tables;
    this.files = files;
    this.desk = desk;
    this.traces = traces;
    rolls =
        new Opened<>(
            kept -> read(kept, table -> new GroupRoll(served.groups(kept).orElseThrow(), table)));
  }

  private <T> T read(Clustering clustering, Function<GroupTable, T> reader) {
    return tables.read(
        LabelTables.nameIn(clustering), labels -> reader.apply(tableOf(clustering, labels)));
  }

  private GroupTable tableOf(Clustering clustering, LabelTable labels) {
    return new GroupTable(labels, clustering.groups(Grouped.State.READY).orElseThrow(), files);
  }

  /** The id of an account's group. Null also if the groups are not ready. */
  @Nullable String idOf(String account, Picked picked) {
    return picked
        .clustering()
        .groups(Grouped.State.READY)
        .flatMap(_ -> read(picked.clustering(), table -> table.find(account)))
        .map(member -> ListedGroup.id(picked.id(), member.group()))
        .orElse(null);
  }

  /** Reads all that {@link #forEach} will, so that damage shows before a reply begins. */
  void check(Clustering clustering) {
    tables.read(LabelTables.nameIn(clustering), LabelTable::check);
    rolls.get(clustering);
  }

  /** Visits every account that has a group. */
  void forEach(Clustering clustering, Consumer<Member> action) {
    try {
      tables.stream(
          LabelTables.nameIn(clustering),
          labels -> tableOf(clustering, labels).forEach(_ -> true, action));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By their ids. */
  List<Member> membersOf(Clustering clustering, int number) {
    return rolls
        .get(clustering)
        .membersOf(number, () -> read(clustering, table -> search(table, number)));
  }

  private static List<Member> search(GroupTable table, int number) {
    List<Member> found = new ArrayList<>();
    table.forEach(group -> group == number, found::add);
    found.sort(Comparator.comparing(member -> member.label().account()));
    return found;
  }

  Set<String> alerted() {
    return traces.alertedAccounts();
  }

  Side sideOf(Picked picked, GroupList list) {
    GroupRoll roll = rolls.get(picked.clustering());
    Map<Integer, Marks> marks = new HashMap<>();
    ties(picked)
        .forEach((number, ties) -> {
          int index = roll.indexOf(number);
          if (index == GroupRoll.NONE) return;
          String id = ListedGroup.id(picked.id(), number);
          Lead lead = leadOf(id, ties, list.get(index).accounts(), roll.ownAccounts(index));
          marks.put(
              index,
              new Marks(ties.attention(), desk.dismissalsOf(lead.id()).get(lead.revision())));
        });
    return new Side(roll::ownAccounts, marks);
  }

  Seen see(Picked picked, int number, int accounts, int own) {
    Ties ties = Objects.requireNonNullElseGet(ties(picked).get(number), Ties::new);
    return new Seen(
        leadOf(ListedGroup.id(picked.id(), number), ties, accounts, own), ties.attention());
  }

  /**
   * The id stays the same through a dismissal and its undoing, since the notes' tag covers it. The
   * revision counts the members with an alert, so that a dismissal does not hide one more.
   */
  private Lead leadOf(String id, Ties ties, int accounts, int own) {
    List<String> same =
        ties.forebears.stream()
            .filter(old -> old.id.equals(id) || old.likeness.fits(old.hits, accounts, own))
            .map(Forebear::id)
            .toList();
    String kept =
        Stream.concat(same.stream().filter(old -> !desk.dismissalsOf(old).isEmpty()), same.stream())
            .findFirst()
            .orElse(id);
    Stream<String> all = Stream.concat(ties.forebears.stream().map(Forebear::id), Stream.of(id));
    int revision =
        desk.dismissalsOf(kept).keySet().stream()
            .filter(alerted -> alerted >= ties.alerted)
            .findFirst()
            .orElse(ties.alerted);
    return new Lead(kept, revision, all.distinct().filter(other -> !other.equals(kept)).toList());
  }

  /** By the group's number. */
  private Map<Integer, Ties> ties(Picked picked) {
    Clustering clustering = picked.clustering();
    long[] watched = desk.watched().stream().mapToLong(GroupTable::markOf).toArray();
    long[] alerted = alerted().stream().mapToLong(GroupTable::markOf).toArray();
    Map<String, Likeness> decided = desk.likenesses();
    GroupRoll roll = rolls.get(clustering);
    roll.learn(
        Stream.concat(Stream.of(watched, alerted), decided.values().stream().map(Likeness::marks))
            .flatMapToLong(LongStream::of),
        marks -> read(clustering, table -> table.numbersOf(marks)));
    Map<Integer, Ties> all = new HashMap<>();
    Function<Integer, Ties> of = number -> all.computeIfAbsent(number, _ -> new Ties());
    for (long mark : watched) of.apply(roll.groupOf(mark)).watched++;
    for (long mark : alerted) of.apply(roll.groupOf(mark)).alerted++;
    String ownIds = ListedGroup.id(picked.id(), 0).replaceFirst("0$", "");
    decided.forEach((id, likeness) -> {
      if (id.startsWith(ownIds)) {
        of.apply(Integer.valueOf(id.substring(ownIds.length())))
            .forebears
            .add(new Forebear(id, likeness, likeness.marks().length));
        return;
      }
      Arrays.stream(likeness.marks())
          .mapToObj(roll::groupOf)
          .collect(groupingBy(number -> number, counting()))
          .forEach((number, hits) -> {
            if (!likeness.leadsTo(hits.intValue())) return;
            of.apply(number).forebears.add(new Forebear(id, likeness, hits.intValue()));
          });
    });
    all.remove(GroupRoll.NONE);
    return all;
  }
}
