/**
 * @fileoverview What the pages of flows, ring candidates and groups share. Each is a lead, and its
 * `kind` is the name of its list: flows, candidates or groups.
 */

import { groupHref, hrefIn, hrefWith, pathOfId } from './address.js';
import { get } from './api.js';
import { el } from './dom.js';
import { capitalized, count, plural } from './format.js';
import { filter, link, oneFieldForm } from './parts.js';
import { PAGE_ROWS } from './table.js';

export function bankFilter(view) {
  const at = (bank) => `With accounts at ${bank}`;
  return filter(view, 'bank', [['All banks'], ...(view.atBank ? [[at(view.site), view.site]] : [])], at);
}

/** `news` is the label for what is new or changed, if there is an earlier list to compare with. */
export function changeFilter(view, news) {
  const offered = news ? [[news, 'new_or_changed'], ['New', 'new']] : [];
  return filter(view, 'change', [['Any'], ...offered], (change) =>
    capitalized(change.replaceAll('_', ' ')),
  );
}

export function dismissedFilter(view) {
  return view.atBank && filter(view, 'dismissed', [['Not dismissed'], ['Dismissed', 'only']], () => 'Both');
}

export function shapeFilter(view, shapes) {
  const change = ({ target }) => (location.hash = hrefWith(view, { shape: target.value || null }));
  const option = (shape) =>
    el('option', { value: shape, selected: shape === view.address.query.shape }, capitalized(shape));
  return el(
    'select',
    { 'aria-label': 'Shape', 'data-focus': 'shape', on: { change } },
    el('option', { value: '' }, 'Any shape'),
    shapes.map(option),
  );
}

/** Ends a sentence on its earlier rank. */
export function movesSince({ joined, left, uncertain }) {
  if (joined + left === 0 && !uncertain) return ' and the same members.';
  const moves = `. Since then ${plural(joined, 'account')} joined and ${count(left)} left`;
  return uncertain
    ? `${moves}, and perhaps more: a bank has lost its record of the earlier members.`
    : `${moves}, at all banks.`;
}

/** Opens a lead of whichever kind the id is. */
export function idForm(view, noun, example) {
  return oneFieldForm({
    label: `${capitalized(noun)} id`,
    input: { type: 'text', placeholder: example, spellcheck: 'false' },
    button: 'Open',
    submit: (text) => {
      const path = pathOfId(text.trim());
      const target = path === null ? groupHref(text.trim()) : hrefIn(view, path);
      if (target === null) throw new Error(`a ${noun}’s id looks like ${example}`);
      location.hash = target;
    },
  });
}

/**
 * Previous and Next go through the list that the reader came from, in which this one had the place
 * `at`. Once a decision has taken it off that list, the next one has its place.
 */
export async function neighbours(view, kind, filters, { rank }) {
  const { at: given } = view.address.query;
  const list = given === undefined ? {} : filters;
  const at = given === undefined ? await placeOf(view, kind, rank) : Number(given);
  const offset = Math.max(0, at - 1);
  const page = await get(`${view.base}/${kind}`, { ...list, offset, limit: 3 });
  const isListed = page[kind][at - offset]?.rank === rank;
  const step = (label, to) => {
    const row = page[kind][to - offset];
    const target = row && hrefIn(view, `${kind}/${row.rank}`, { ...list, at: to });
    return row && el('a', { href: target, 'data-focus': label }, label);
  };
  const shown = Math.max(0, Math.min(at, page.total - 1));
  return el(
    'nav',
    { class: 'pager beside', 'aria-label': 'Ranks' },
    link(
      hrefIn(view, kind, { ...list, offset: shown - (shown % PAGE_ROWS) }),
      isListed ? `${count(at + 1)} of ${count(page.total)} in the list` : 'Back to the list',
    ),
    step('Previous', at - 1),
    step('Next', isListed ? at + 1 : at),
  );
}

/** Its place among all that are not dismissed. */
async function placeOf(view, kind, rank) {
  const page = await get(`${view.base}/${kind}`, { dismissed: 'only', limit: rank });
  return rank - 1 - page[kind].filter((row) => row.rank < rank).length;
}
