/** @fileoverview What an analyst decides, each time with a note: to dismiss, to pin and to watch. */

import { href } from './address.js';
import { get, post, queryOf } from './api.js';
import { el } from './dom.js';
import { moment } from './format.js';
import { accountId, actionButton, link, note } from './parts.js';

const MOST_NOTE_CHARS = 500;

/** The accounts that replies have shown to be watched. */
const watched = new Set();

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

/**
 * A button that first asks in a dialog, for a note unless `plain`. What `submit` throws is shown
 * there, and the note stays. `then` runs once the dialog has closed and given the focus back.
 */
export function askingButton({ label, title, text, plain = false, submit, then }) {
  const open = () => {
    const field = el('textarea', { required: true, rows: 4, maxlength: MOST_NOTE_CHARS });
    const problem = el('p', { class: 'problem', role: 'alert' });
    const confirm = el('button', { type: 'submit' }, label);
    const send = async (event) => {
      event.preventDefault();
      if (confirm.disabled) return;
      problem.textContent = '';
      confirm.disabled = true;
      try {
        await submit({ note: field.value });
        dialog.close();
        then();
      } catch (error) {
        problem.textContent = `That did not work: ${error.message}.`;
        confirm.disabled = false;
        confirm.focus();
      }
    };
    const sendOnControlEnter = ({ key, ctrlKey, metaKey }) => {
      if (key === 'Enter' && (ctrlKey || metaKey)) confirm.click();
    };
    const cancel = { type: 'button', class: 'plain', autofocus: plain, on: { click: () => dialog.close() } };
    const dialog = el(
      'dialog',
      { 'aria-labelledby': 'question', on: { close: () => dialog.remove() } },
      el(
        'form',
        { on: { submit: send, keydown: sendOnControlEnter } },
        el('h2', { id: 'question' }, title),
        note(text),
        !plain && el('label', {}, el('span', {}, 'Note'), field),
        problem,
        el('div', { class: 'actions' }, confirm, el('button', cancel, 'Cancel')),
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
      'The banks that it deals with can tell that it is watched.',
    submit: (body) => post(`watchlist/add${queryOf({ account })}`, body),
    then: () => {
      watched.add(account);
      button.replaceWith(done);
      done.focus();
    },
  });
  return watched.has(account) ? done : button;
}

/** The bar on the page of a flow or a ring candidate at a bank. `kind` names its list. */
export async function decisions(view, kind, { id, rank, clustering, dismissed }) {
  if (!view.atBank || id === undefined) return null;
  const path = `${view.base}/${kind}/${rank}`;
  const { cases } = await get('cases', { of: id });
  const pin = askingButton({
    label: 'Pin as a case',
    title: `Pin ${id} as a case`,
    text: `${view.site} keeps this page’s evidence under Cases, also once clustering ${clustering} is gone.`,
    submit: (body) => post(`${path}/pin`, body),
    then: view.refresh,
  });
  const dismiss = askingButton({
    label: 'Dismiss',
    title: `Dismiss ${id}`,
    text: `It stays off the list at ${view.site} until its members change. Other banks still see it.`,
    submit: (body) => post(`${path}/dismiss`, body),
    then: view.refresh,
  });
  const restore = () => post(`${path}/restore`, {}).then(view.refresh);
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
      dismissed && el('p', {}, el('strong', {}, 'Dismissed: '), signed(dismissed)),
      cases.map(pinned),
      !dismissed && cases.length === 0 && note(`Nobody at ${view.site} has decided on it yet.`),
    ),
    el(
      'div',
      { class: 'actions' },
      !cases.some((one) => one.clustering === clustering) && pin,
      dismissed ? actionButton('Restore', restore, { class: 'plain', 'data-focus': 'Dismiss' }) : dismiss,
    ),
  );
}
