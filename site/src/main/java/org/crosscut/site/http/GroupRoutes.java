package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Indices;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.protocol.groups.Shape;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.jspecify.annotations.Nullable;

/** The listed groups, which every site serves. They name no account. */
public final class GroupRoutes {
  /** The path of one group. */
  public static final String PATH = ServedClusterings.PATH + "/groups/{group}";

  /** A group's row. One that is not listed has only rough figures, and no rank. */
  public record Row(
      @Nullable Integer rank,
      String id,
      int cluster,
      @Nullable Integer clusters,
      int accounts,
      @Nullable Integer banks,
      double kept,
      @Nullable Double passed,
      @Nullable Double score,
      @Nullable String shape,
      String reason,
      @Nullable Integer ownAccounts,
      @JsonUnwrapped @Nullable Marks marks) {

    public static Row listed(
        long clustering,
        int rank,
        ListedGroup group,
        @Nullable Integer own,
        @Nullable Marks marks) {
      return new Row(
          rank,
          ListedGroup.id(clustering, group.number()),
          group.cluster(),
          group.clusters(),
          group.accounts(),
          group.banks(),
          group.keptPercent() / 100.0,
          group.passedPercent() / 100.0,
          group.score(),
          group.shape().toString(),
          group.reason(),
          own,
          marks);
    }

    public static Row unlisted(
        String id, int cluster, int accounts, int keptPercent, int own, Marks marks) {
      String reason =
          "About %d accounts keep about %d%% of their money among themselves."
              .formatted(accounts, keptPercent);
      double kept = keptPercent / 100.0;
      return new Row(
          null, id, cluster, null, accounts, null, kept, null, null, null, reason, own, marks);
    }
  }

  /**
   * What a bank's own records say of a group.
   *
   * @param attention why it comes first, if it does
   */
  public record Marks(@Nullable String attention, Dismissals.@Nullable Note dismissed) {
    public static final Marks NONE = new Marks(null, null);
  }

  /** What a bank adds to the list, by a group's index in it. Few groups have marks. */
  public record Side(IntUnaryOperator ownAccounts, Map<Integer, Marks> marks) {
    Marks marksAt(int index) {
      return marks.getOrDefault(index, Marks.NONE);
    }
  }

  /** The group that a request names, which may not exist unless it has an index in the list. */
  public record Named(Picked picked, GroupList list, int number, int index) {
    public String id() {
      return ListedGroup.id(picked.id(), number);
    }

    public boolean isListed() {
      return index >= 0;
    }
  }

  private record Page(long clustering, boolean stale, int total, List<Row> groups) {}

  private record One(long clustering, boolean stale, @JsonUnwrapped Row group) {}

  private GroupRoutes() {}

  /** The hub's calls. A bank has {@link #addList}, and its own for one group. */
  public static void add(Api api, ServedClusterings served) {
    addList(api, served, (_, _) -> null);
    api.get(
        PATH,
        Api.ANALYSIS,
        request -> {
          Named named = named(request, served);
          if (!named.isListed()) {
            throw new ApiError(404, named.id() + " is not listed, so only its banks know of it");
          }
          Picked picked = named.picked;
          Row row =
              Row.listed(picked.id(), named.index + 1, named.list.get(named.index), null, null);
          Api.json(request, new One(picked.id(), picked.stale(), row));
        });
  }

  public static void addList(
      Api api, ServedClusterings served, BiFunction<Picked, GroupList, @Nullable Side> sides) {
    api.get(ServedClusterings.PATH + "/groups", Api.ANALYSIS, r -> page(r, served, sides));
  }

  /** Says why, if they are not ready. */
  public static GroupList list(ServedClusterings served, Picked picked) {
    return served.groups(picked.clustering()).orElseThrow(() -> whyNot(picked));
  }

  private static ApiError whyNot(Picked picked) {
    Grouped groups = picked.clustering().files().groups();
    String none = "clustering " + picked.id() + " has no groups at this site";
    if (groups == null)
      return new ApiError(404, none + ": they need level 4, and no standby has any");
    return groups.state() == Grouped.State.PENDING
        ? new ApiError(503, none + " yet; they come within minutes of a round, so ask again")
        : new ApiError(404, none + ": " + groups.reason());
  }

  /** By its id, or its rank. */
  public static Named named(Context request, ServedClusterings served) {
    Picked picked = served.pick(request);
    GroupList list = list(served, picked);
    String text = request.pathParam("group").toUpperCase(Locale.ROOT);
    Named named;
    if (text.matches("G\\d{1,18}-\\d{1,9}")) {
      int number = Integer.parseInt(text.substring(text.indexOf('-') + 1));
      if (!ListedGroup.id(picked.id(), number).equals(text)) {
        throw new ApiError(
            404,
            "%s is not of clustering %d; a group's id begins with that of its clustering"
                .formatted(text, picked.id()));
      }
      named = new Named(picked, list, number, list.indexOfNumber(number));
    } else {
      if (!text.matches("\\d{1,9}")) {
        throw new ApiError(400, "name a group by its id, such as G14-5731, or by its rank");
      }
      int rank = Integer.parseInt(text);
      if (rank < 1 || rank > list.size()) {
        throw new ApiError(
            404, "no group has rank " + rank + "; this clustering lists " + list.size());
      }
      named = new Named(picked, list, list.get(rank - 1).number(), rank - 1);
    }
    Call call = Call.of(request);
    call.subject = named.id();
    if (named.isListed()) call.aboutCandidate(named.index + 1);
    return named;
  }

  private static void page(
      Context request,
      ServedClusterings served,
      BiFunction<Picked, GroupList, @Nullable Side> sides) {
    Paging paging = Paging.of(request);
    boolean byRank = Parameters.choice(request, "sort", List.of("rank")).isPresent();
    served.catchUpOnDecisions(request);
    Picked picked = served.pick(request);
    GroupList list = list(served, picked);
    Side side = sides.apply(picked, list);
    int[] chosen =
        Indices.where(list.size(), shared(request, served, picked, list).and(own(request, side)));
    int[] places = side == null || byRank ? chosen : attendedFirst(chosen, side);
    List<Row> rows =
        paging.rows(
            places.length,
            place -> {
              int index = places[place];
              return Row.listed(
                  picked.id(),
                  index + 1,
                  list.get(index),
                  side == null ? null : side.ownAccounts.applyAsInt(index),
                  side == null ? null : side.marksAt(index));
            });
    Api.page(request, rows.size(), new Page(picked.id(), picked.stale(), places.length, rows));
  }

  private static IntPredicate shared(
      Context request, ServedClusterings served, Picked picked, GroupList list) {
    int cluster = Parameters.optionalNumber(request, "cluster").orElse(-1);
    served.requireCluster(picked, cluster);
    List<String> shapes = Stream.of(Shape.values()).map(Shape::toString).toList();
    int shape = Parameters.choice(request, "shape", shapes).map(shapes::indexOf).orElse(-1);
    return index ->
        (cluster < 0 || list.get(index).cluster() == cluster)
            && (shape < 0 || list.get(index).shape().ordinal() == shape);
  }

  private static IntPredicate own(Context request, @Nullable Side known) {
    Side side = Objects.requireNonNullElse(known, new Side(_ -> 0, Map.of()));
    boolean onlyOwn = Parameters.flag(request, "own");
    var wanted = Dismissals.wanted(request);
    return index ->
        (!onlyOwn || side.ownAccounts.applyAsInt(index) > 0)
            && wanted.test(side.marksAt(index).dismissed);
  }

  private static int[] attendedFirst(int[] chosen, Side side) {
    IntPredicate isAttended = index -> side.marksAt(index).attention != null;
    return IntStream.concat(
            Arrays.stream(chosen).filter(isAttended),
            Arrays.stream(chosen).filter(isAttended.negate()))
        .toArray();
  }
}
