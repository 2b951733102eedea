package org.crosscut.bank.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.bank.groups.GroupTable.Member;
import org.crosscut.ledger.RecentPayments;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.Dismissals;
import org.crosscut.site.http.Dismissals.Lead;
import org.crosscut.site.http.GroupRoutes;
import org.crosscut.site.http.GroupRoutes.Marks;
import org.crosscut.site.http.GroupRoutes.Named;
import org.crosscut.site.http.GroupRoutes.Row;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** A bank's calls on groups, listed or not. */
record GroupEvidenceRoutes(
    Voter<?, ?, ?> voter,
    ServedClusterings served,
    OwnGroups groups,
    RecentPayments ledger,
    Desk desk) {

  private record Account(String account, int cluster, boolean watched, boolean alerted) {}

  private record One(
      long clustering,
      boolean stale,
      @JsonUnwrapped Row group,
      @Nullable List<Account> members,
      @Nullable List<Remark> notes) {}

  private record Evidence(long clustering, boolean stale, @JsonUnwrapped GroupPayments payments) {}

  /** A case's row, with the other ids that have notes on it. */
  private record Listing(@JsonUnwrapped Row group, List<String> absorbed) {}

  private record Asked(Named named, List<Member> members, int accounts, OwnGroups.Seen seen) {
    List<String> ids() {
      return members.stream().map(member -> member.label().account()).toList();
    }

    Likeness likeness() {
      return Likeness.of(accounts, ids());
    }

    Row row(Marks marks) {
      if (named.isListed()) {
        ListedGroup listed = named.list().get(named.index());
        return Row.listed(named.picked().id(), named.index() + 1, listed, members.size(), marks);
      }
      Map<Integer, Long> byCluster =
          members.stream().collect(groupingBy(m -> m.label().cluster(), TreeMap::new, counting()));
      int cluster = Collections.max(byCluster.entrySet(), Map.Entry.comparingByValue()).getKey();
      int kept = members.getFirst().keptPercent();
      return Row.unlisted(named.id(), cluster, accounts, kept, members.size(), marks);
    }
  }

  void add(Api api, DeskRoutes decisions, CaseRoutes cases) {
    String one = GroupRoutes.PATH;
    GroupRoutes.addList(api, served, groups::sideOf);
    api.get(one, Api.ANALYSIS, Action.READ_MEMBERS, this::one);
    api.get(
        one + "/evidence", Api.ANALYSIS, Action.READ_MEMBERS, r -> Api.json(r, evidence(asked(r))));
    api.get(
        ServedClusterings.PATH + "/group-members",
        Api.ANALYSIS,
        Action.DOWNLOAD_MEMBERS,
        this::all);
    cases.addPin(api, one, this::subject);
    cases.addFiles(api, one, this::subject);
    decisions.addKind(
        api,
        one,
        (request, _) -> {
          Asked asked = asked(request);
          return new DeskRoutes.Matter(asked.seen.lead(), asked.likeness());
        });
  }

  private Asked asked(Context request) {
    // Which lead it is depends on earlier decisions.
    served.catchUpOnDecisions(request);
    Named named = GroupRoutes.named(request, served);
    List<Member> members = groups.membersOf(named.picked().clustering(), named.number());
    if (members.isEmpty() && !named.isListed()) {
      throw new ApiError(404, named.id() + " is not listed, and has no account at this bank");
    }
    int accounts =
        named.isListed()
            ? named.list().get(named.index()).accounts()
            : Math.max(members.size(), members.getFirst().accounts());
    return new Asked(
        named,
        members,
        accounts,
        groups.see(named.picked(), named.number(), accounts, members.size()));
  }

  private void one(Context request) {
    boolean isBrief = Parameters.flag(request, "brief");
    Asked asked = asked(request);
    Dismissals.Standing standing = desk.standing(asked.seen.lead());
    standing.all().show(request);
    if (isBrief) Call.of(request).leaveUnrecorded();
    Picked picked = asked.named.picked();
    Row row = asked.row(new Marks(asked.seen.attention(), standing.dismissed()));
    List<Account> members = isBrief ? null : accounts(asked);
    Api.json(request, new One(picked.id(), picked.stale(), row, members, standing.all().ifAny()));
  }

  private List<Account> accounts(Asked asked) {
    List<String> watched = desk.watched();
    Set<String> alerted = groups.alerted();
    return asked.members.stream()
        .map(Member::label)
        .map(one ->
            new Account(
                one.account(),
                one.cluster(),
                watched.contains(one.account()),
                alerted.contains(one.account())))
        .toList();
  }

  private Evidence evidence(Asked asked) {
    Picked picked = asked.named.picked();
    int bank = voter.node().config().siteNumber();
    return new Evidence(
        picked.id(),
        picked.stale(),
        GroupPayments.read(ledger, served.members(), bank, asked.ids()));
  }

  private CaseRoutes.Subject subject(Context request) {
    Asked asked = asked(request);
    Lead lead = asked.seen.lead();
    Row row = asked.row(new Marks(asked.seen.attention(), null));
    List<String> others = lead.ids().filter(id -> !id.equals(row.id())).toList();
    return new CaseRoutes.Subject(
        asked.named.picked(),
        row.id(),
        lead,
        asked.likeness(),
        new Listing(row, others),
        evidence(asked));
  }

  private void all(Context request) {
    Picked picked = served.pick(request);
    GroupRoutes.list(served, picked);
    groups.check(picked.clustering());
    String bank = voter.node().config().site();
    MemberRoutes.csv(
        request,
        "bank,account,group",
        csv ->
            groups.forEach(
                picked.clustering(),
                member ->
                    csv.writeRecord(
                        bank,
                        MemberRoutes.cell(member.label().account()),
                        ListedGroup.id(picked.id(), member.group()))));
  }
}
