/** @fileoverview Shows the notes on a lead, a case or an account. */

import { href } from './address.js';
import { el } from './dom.js';
import { moment } from './format.js';
import { link } from './parts.js';

const DONE = {
  dismiss: 'Dismissed',
  restore: 'Restored',
  pin: 'Pinned',
  unpin: 'Unpinned',
  watch: 'Watched',
  unwatch: 'No longer watched',
};

/** A note as it was typed, with its author and time. */
export function signed({ note: text, by, at }) {
  return el(
    'span',
    { class: 'signed' },
    el('bdi', {}, text),
    el('span', { class: 'note' }, el('bdi', {}, by), `, ${moment(at)}`),
  );
}

/** One line of plain text. */
export function inBrief({ action, note: text, by }) {
  return [`${DONE[action]} by `, el('bdi', {}, by), text && [': ', el('bdi', {}, text)]];
}

export function caseName({ lead, clustering }) {
  return `${lead}@${clustering}`;
}

function deed(one, { id, other_dismissals: others = [] }) {
  const name = caseName(one);
  if (one.action === 'pin') return ['Pinned as ', one.stands ? link(href(`cases/${name}`), name) : name];
  if (one.action === 'unpin') return `Unpinned ${name}`;
  if (id && one.lead !== id) return `${DONE[one.action]} as ${one.lead}`;
  const hadOthers = others.some(({ by, at }) => by === one.by && at === one.at);
  return hadOthers ? 'Dismissed with other members' : DONE[one.action];
}

/** The oldest first. With the `lead` that they are shown for, it says which were made for another. */
export function noteList(notes = [], lead = {}) {
  const line = (one) => el('li', {}, el('strong', {}, deed(one, lead), one.note && ': '), signed(one));
  return notes.length > 0 && el('ol', { class: 'notes', 'aria-label': 'Notes' }, notes.map(line));
}
