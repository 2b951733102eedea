package org.crosscut.bank.node;

import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.jspecify.annotations.Nullable;

/**
 * One decision, as the {@link Desk} stores it. A lead of any kind is just its id here.
 *
 * @param name the lead's id, or the account's
 * @param revision of the members that are dismissed or restored
 * @param clustering in which a lead was decided on; with the id, it names a case
 * @param likeness of a group, whose id does not last
 */
record Step(
    Deed deed,
    String name,
    @Nullable Integer revision,
    @Nullable Long clustering,
    Note note,
    @Nullable Likeness likeness) {

  Step(Deed deed, String name, @Nullable Integer revision, @Nullable Long clustering, Note note) {
    this(deed, name, revision, clustering, note, null);
  }

  /** An undoing leaves the likeness as it was, or a group could drift far by small steps. */
  Step about(@Nullable Likeness group) {
    return deed.undoes() ? this : new Step(deed, name, revision, clustering, note, group);
  }

  /** What has a list of notes. An account's id may look like a lead's. */
  record Subject(boolean isAccount, String name) {}

  static Step onAccount(Deed deed, String account, Note note) {
    return new Step(deed, account, null, null, note);
  }

  static Step onCase(Deed deed, String id, long clustering, Note note) {
    return new Step(deed, id, null, clustering, note);
  }

  /** Before level 4 a note had no deed, and only a dismissal had a revision. */
  static Deed standingDeed(@Nullable Integer revision) {
    return revision == null ? Deed.WATCH : Deed.DISMISS;
  }

  Subject subject() {
    return new Subject(deed.isOnAccount(), name);
  }

  String caseName() {
    return name + "@" + clustering;
  }

  Remark shown(boolean stands) {
    return new Remark(deed, note, deed.isOnAccount() ? null : name, clustering, stands);
  }
}
