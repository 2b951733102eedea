/**
 * @fileoverview What an analyst decides: to dismiss, to pin and to watch, or to undo that. A page
 * never redraws for a colleague's decision. It says that there is one, and the node refuses the
 * reader's own until that has been shown.
 */

import { href } from './address.js';
import { ApiError, get, post, queryOf } from './api.js';
import { el, fill } from './dom.js';
import { caseName, inBrief, noteList, signed } from './notes.js';
import { accountId, link, note } from './parts.js';
import { askingButton } from './question.js';

/** The tag of a reader who has been shown no notes. */
const NO_NOTES = '"none"';

/** The accounts that replies have shown to be watched. */
const watched = new Set();

export const dismissedColumn = {
  title: 'Dismissed',
  cell: (row) => row.dismissed && signed(row.dismissed),
};

/** For a page whose replies came from a node that could not ask its leader. */
export function behindCaution(...replies) {
  return (
    replies.some((reply) => reply.behind) &&
    el('p', { class: 'caution' }, 'This node may lack the newest decisions. Try again, or ask another.')
  );
}

/** The part of a question that undoes a decision. Below level 4 that deletes its note. */
export function undoing(view, text) {
  return view.keepsNotes
    ? { wants: 'optional', text: `${text} Its notes are kept.` }
    : { wants: 'none', text: `${text} Its note is deleted, since this bank is not at level 4 yet.` };
}

export function markWatched(account, isWatched) {
  if (isWatched) watched.add(account);
  else watched.delete(account);
}

export function forgetWatched() {
  watched.clear();
}

/**
 * A button that puts the account on the watchlist or, if it is known to be there, a link to that.
 * `etag` is that of the account's notes, if the page shows them.
 */
export function watchControl(view, account, etag = NO_NOTES) {
  let unseen = null;
  const submit = (body, seen, isRepeated) =>
    post(`watchlist/add${queryOf({ account, unseen: isRepeated ? unseen : null })}`, body, seen).catch((error) => {
      if (error.status !== 404) throw error;
      unseen = true;
      const detail = `no payment names such an account of ${view.site}. Go on only if it is one, and has had none yet`;
      throw new ApiError(404, detail, false, { notes: [], etag: seen });
    });
  const done = link(href('watchlist'), 'Watched');
  const then = () => {
    watched.add(account);
    button.replaceWith(done);
    done.focus();
  };
  const button = askingButton({
    label: 'Watch',
    about: account,
    title: ['Watch ', accountId(account)],
    text:
      'From the next round on, the flow around it is listed however it scores. ' +
      'To follow its payments, this bank asks the banks at their other ends, so those can tell that it is ' +
      'watched. Only this bank sees the flow.',
    etag,
    submit,
    replaces: !view.keepsNotes && 'watch',
    then,
    giveWay: ({ notes }) => notes.some(({ stands }) => stands) && then(),
  });
  return watched.has(account) ? done : button;
}

/** A line whose size is fixed, then the buttons, and under them all that may grow. */
export function decisionsCard(state, buttons, ...below) {
  return el(
    'section',
    { class: 'card decisions', 'aria-label': 'Decisions' },
    el('div', { class: 'verdict' }, state, el('div', { class: 'actions' }, buttons)),
    below,
  );
}

export function stateLine(...text) {
  return el('div', { class: 'state', role: 'status' }, el('p', {}, text));
}

function stateOf(view, { dismissed, notes = [], behind }) {
  const cases = new Set(notes.filter(({ action, stands }) => action === 'pin' && stands).map(caseName));
  const facts = [dismissed && 'dismissed', cases.size > 0 && `pinned as ${[...cases].join(', ')}`].filter(Boolean);
  if (facts.length > 0) return el('strong', {}, `It is ${facts.join(', and ')}.`);
  if (behind) return null;
  return notes.length > 0 ? 'It is neither dismissed nor pinned.' : `Nobody at ${view.site} has decided on it yet.`;
}

/** Has the line tell of colleagues' decisions, and leaves all else on the page where it is. */
function announceNews(view, path, { etag, notes: shown = [], behind }, line) {
  let told = behind ? null : etag;
  view.lookForNews = async () => {
    const now = await get(path);
    if (now.behind || now.etag === told) return;
    told = now.etag;
    const news = (now.notes ?? []).findLast((one) => !shown.some(({ by, at }) => by === one.by && at === one.at));
    const words = news ? inBrief(news) : 'its decisions may have changed';
    line.classList.add('news');
    fill(
      line,
      el('p', {}, el('strong', {}, 'Since you opened this: '), words),
      el('button', { class: 'quiet', on: { click: view.refresh } }, 'Show'),
    );
  };
}

/**
 * The card on the page of a lead at a bank. `kind` names its list. Each button keeps its place.
 * `item` names the lead in a path, `poll` is the query that asks for news, and `until` ends a dismissal.
 */
export function decisions(view, kind, lead, { item = lead.rank, poll = {}, until = 'its members change' } = {}) {
  const { id, clustering, dismissed, notes = [], etag } = lead;
  if (!view.atBank || id === undefined) return null;
  const path = `${view.base}/${kind}/${item}`;
  const isPinned = notes.some((one) => one.stands && one.action === 'pin' && caseName(one) === `${id}@${clustering}`);
  const button = (label, call, question) =>
    askingButton({
      label,
      about: id,
      title: `${label} ${id}`,
      etag,
      submit: (body, seen) => post(`${path}/${call}`, body, seen),
      then: view.refresh,
      ...question,
    });
  const again = (state) =>
    view.keepsNotes ? { text: `It is ${state} already. Your note is added.` } : { off: `It is ${state} already` };
  const line = stateLine(stateOf(view, lead));
  announceNews(view, path + queryOf(poll), lead, line);
  return decisionsCard(
    line,
    [
      button('Pin as a case', 'pin', {
        title: `Pin ${id} as a case`,
        text: `${view.site} keeps this page’s evidence under Cases, also once clustering ${clustering} is gone.`,
        final: !view.keepsNotes,
        ...(isPinned && again('pinned')),
      }),
      button('Dismiss', 'dismiss', {
        text: `It stays off the list at ${view.site} until ${until}. Other banks still see it.`,
        replaces: !view.keepsNotes && 'dismiss',
        ...(dismissed && again('dismissed')),
      }),
      button('Restore', 'restore', {
        ...undoing(view, `It comes back on the list at ${view.site}.`),
        off: !dismissed && 'It is not dismissed',
      }),
    ],
    noteList(notes, lead),
    behindCaution(lead),
  );
}

/** For a lead that the clustering does not list, so that nothing can be decided on it. */
export async function pastDecisions(view, id) {
  if (!view.atBank) return null;
  const reply = await get(`leads/${id}/notes`);
  return el(
    'section',
    { class: 'card', 'aria-label': 'Decisions' },
    noteList(reply.notes),
    behindCaution(reply) || (reply.notes.length === 0 && note(`${view.site} has no note on it.`)),
  );
}
