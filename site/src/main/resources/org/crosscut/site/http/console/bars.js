/** @fileoverview Bars: for a list of values, and for the banks that hold a group's accounts. */

import { el } from './dom.js';
import { count, percent } from './format.js';
import { card } from './parts.js';

const PALETTE = [
  '#4e79a7',
  '#e8913a',
  '#59a14f',
  '#d9595b',
  '#9a74b5',
  '#4fb0ad',
  '#d4b63c',
  '#e58fb1',
  '#94705c',
  '#8d99a6',
];
const GOLDEN_ANGLE_DEGREES = 137.5;

/** The same on every page, at every site and in every clustering, since a bank keeps its number. */
export function bankColour(view, bank) {
  const place = [...new Set([...(view.everyBank ?? []), ...Object.keys(view.manifest.cuts)])].indexOf(bank);
  return PALETTE[place] ?? `hsl(${place * GOLDEN_ANGLE_DEGREES} 45% 55%)`;
}

export function bankName(view, bank) {
  return el(
    'span',
    { class: 'bank', style: { '--colour': bankColour(view, bank) } },
    bank,
    bank === view.site && ' (here)',
  );
}

export function bar(share, colour = 'var(--accent)') {
  return el(
    'span',
    { class: 'bar', 'aria-hidden': 'true' },
    el('span', { style: { width: `${100 * Math.min(1, share)}%`, background: colour } }),
  );
}

/** One row for each `{label, value, text, colour}`, on the scale of `most` or of the largest. */
export function bars(rows, most = Math.max(...rows.map((row) => row.value), Number.MIN_VALUE)) {
  return el(
    'ul',
    { class: 'bars' },
    rows.map((row) =>
      el(
        'li',
        {},
        el('span', {}, row.label),
        bar(row.value / most, row.colour),
        el('span', {}, row.text),
      ),
    ),
  );
}

function largestFirst(group) {
  return Object.entries(group.accounts_by_bank).sort(([, a], [, b]) => b - a);
}

/** A cluster's or candidate's banks in one strip, for a table's cell. */
export function bankStrip(view, group) {
  const parts = largestFirst(group);
  const words = parts.map(([bank, accounts]) => `${bank}: ${count(accounts)}`).join(', ');
  return el(
    'span',
    { class: 'strip', role: 'img', title: words, 'aria-label': words },
    parts.map(([bank, accounts]) =>
      el('span', { style: { 'flex-grow': accounts, background: bankColour(view, bank) } }),
    ),
  );
}

export function bankLegend(view) {
  return el(
    'p',
    { class: 'legend' },
    Object.keys(view.manifest.cuts).map((bank) => bankName(view, bank)),
  );
}

export function bankMix(view, group) {
  return card(
    'Bank mix',
    null,
    bars(
      largestFirst(group).map(([bank, accounts]) => ({
        label: bankName(view, bank),
        value: accounts,
        text: `${count(accounts)} · ${percent(accounts / group.accounts)}`,
        colour: bankColour(view, bank),
      })),
      group.accounts,
    ),
  );
}
