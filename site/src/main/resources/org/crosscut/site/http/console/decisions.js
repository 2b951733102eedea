/** @fileoverview What an analyst decides, each time with a note: to dismiss, to pin and to watch. */

import { href } from './address.js';
import { get, post, queryOf } from './api.js';
import { el, fill } from './dom.js';
import { moment } from './format.js';
import { accountId, actionButton, link, note } from './parts.js';

const MOST_NOTE_CHARS = 500;

/** The accounts that replies have shown to be watched. */
const watched = new Set();

/** The tag of the notes for which a Restore was just refused, until the page has said so. */
let unrestored = null;

/** A note as it was typed, with its author and time. */
export function signed({ note: text, by, at }) {
  return el(
    'span',
    { class: 'signed' },
    el('bdi', {}, text),
    el('span', { class: 'note' }, el('bdi', {}, by), `, ${moment(at)}`),
  );
}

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

/** What stands in a decision's way. */
function conflictNotes({ notes }) {
  return notes.length === 0 ? note('No note stands now.') : notes.map((one) => el('p', {}, signed(one)));
}

/**
 * A button that first asks in a dialog, for a note unless `plain`. What `submit` throws is shown
 * there, and the note stays. `then` runs once the dialog has closed and given the focus back.
 *
 * `submit` also gets the tag of the notes that the reader has seen: at first `etag`, and after a
 * conflict that of the notes in the dialog. `giveWay` runs if the reader then leaves those standing.
 */
export function askingButton({ label, title, text, plain = false, etag, submit, then, giveWay = then, final }) {
  const open = () => {
    let conflict = null;
    const field = el('textarea', { required: true, rows: 4 });
    const problem = el('p', { class: 'problem', role: 'alert' });
    const standing = el('div', { 'aria-live': 'polite' });
    const confirm = el('button', { type: 'submit' }, label);
    const send = async (event) => {
      event.preventDefault();
      if (confirm.disabled) return;
      problem.textContent = '';
      confirm.disabled = true;
      try {
        const { length } = Array.from(field.value);
        if (length > MOST_NOTE_CHARS) {
          throw new Error(`the note has ${length} characters, and may have ${MOST_NOTE_CHARS}`);
        }
        await submit({ note: field.value }, conflict?.etag ?? etag);
        conflict = null;
        dialog.close();
        then();
      } catch (error) {
        problem.textContent = `That did not work: ${error.message}.`;
        confirm.disabled = Boolean(error.conflict && final);
        if (error.conflict) {
          ({ conflict } = error);
          fill(standing, conflictNotes(conflict));
          if (!final) confirm.textContent = `${label} all the same`;
        }
        // A second Enter must not erase what has only just been shown.
        (error.conflict ? cancel : confirm).focus();
      }
    };
    const sendOnControlEnter = ({ key, ctrlKey, metaKey }) => {
      if (key === 'Enter' && (ctrlKey || metaKey)) confirm.click();
    };
    const cancel = el(
      'button',
      { type: 'button', class: 'plain', autofocus: plain, on: { click: () => dialog.close() } },
      'Cancel',
    );
    const close = () => {
      dialog.remove();
      if (conflict) giveWay();
    };
    const dialog = el(
      'dialog',
      { 'aria-labelledby': 'question', on: { close } },
      el(
        'form',
        { on: { submit: send, keydown: sendOnControlEnter } },
        el('h2', { id: 'question' }, title),
        note(text),
        !plain && el('label', {}, el('span', {}, 'Note'), field),
        problem,
        standing,
        el('div', { class: 'actions' }, confirm, cancel),
      ),
    );
    document.body.append(dialog);
    dialog.showModal();
  };
  return el('button', { class: 'plain', 'data-focus': label, on: { click: open } }, label);
}

export function markWatched(account, isWatched) {
  if (isWatched) watched.add(account);
  else watched.delete(account);
}

export function forgetWatched() {
  watched.clear();
}

/** A button that puts the account on the watchlist or, if it is known to be there, a link to that. */
export function watchControl(account) {
  const done = link(href('watchlist'), 'Watched');
  const button = askingButton({
    label: 'Watch',
    title: ['Watch ', accountId(account)],
    text:
      'From the next round on, the flow around it is listed however it scores. ' +
      'To follow its payments, this bank asks the banks at their other ends, so those can tell that it is ' +
      'watched. Only this bank sees the flow.',
    submit: (body, seen) => post(`watchlist/add${queryOf({ account })}`, body, seen),
    then: () => {
      watched.add(account);
      button.replaceWith(done);
      done.focus();
    },
  });
  return watched.has(account) ? done : button;
}

/** The bar on the page of a flow or a ring candidate at a bank. `kind` names its list. */
export async function decisions(view, kind, lead) {
  const { id, rank, clustering, dismissed, other_dismissals: others = [], etag } = lead;
  if (!view.atBank || id === undefined) return null;
  const path = `${view.base}/${kind}/${rank}`;
  const pins = await get('cases', { of: id });
  const { cases } = pins;
  view.hasChanged = async () => {
    const [leadNow, pinsNow] = await Promise.all([get(path), get('cases', { of: id })]);
    if (leadNow.behind || pinsNow.behind) return false;
    const hasOtherCases = JSON.stringify(pinsNow.cases) !== JSON.stringify(cases);
    return lead.behind || pins.behind || leadNow.etag !== etag || hasOtherCases;
  };
  const pin = askingButton({
    label: 'Pin as a case',
    title: `Pin ${id} as a case`,
    text: `${view.site} keeps this page’s evidence under Cases, also once clustering ${clustering} is gone.`,
    submit: (body) => post(`${path}/pin`, body),
    final: true,
    then: view.refresh,
  });
  const dismiss = askingButton({
    label: 'Dismiss',
    title: `Dismiss ${id}`,
    text: `It stays off the list at ${view.site} until its members change. Other banks still see it.`,
    etag,
    submit: (body, seen) => post(`${path}/dismiss`, body, seen),
    then: view.refresh,
  });
  const restore = async () => {
    try {
      await post(`${path}/restore`, {}, etag);
    } catch (error) {
      if (!error.conflict) throw error;
      unrestored = error.conflict.etag;
    }
    await view.refresh();
  };
  const wasRefused = unrestored !== null && unrestored === etag;
  unrestored = null;
  const pinned = (one) => {
    const focus = one.clustering === clustering && 'Pin as a case';
    const target = el('a', { href: href(`cases/${one.name}`), 'data-focus': focus }, one.name);
    return el('p', {}, el('strong', {}, 'Pinned as ', target, ': '), signed(one.pinned));
  };
  return el(
    'section',
    { class: 'card decisions', 'aria-label': 'Decisions' },
    el(
      'div',
      {},
      wasRefused && el('p', { class: 'problem', role: 'alert' }, 'It was not restored: a colleague has decided since.'),
      dismissed && el('p', {}, el('strong', {}, 'Dismissed: '), signed(dismissed)),
      others.map((one) => el('p', {}, el('strong', {}, 'Dismissed with other members: '), signed(one))),
      cases.map(pinned),
      behindCaution(lead, pins) ||
        (!dismissed && others.length + cases.length === 0 && note(`Nobody at ${view.site} has decided on it yet.`)),
    ),
    el(
      'div',
      { class: 'actions' },
      !cases.some((one) => one.clustering === clustering) && pin,
      dismissed ? actionButton('Restore', restore, { class: 'plain', 'data-focus': 'Dismiss' }) : dismiss,
    ),
  );
}
