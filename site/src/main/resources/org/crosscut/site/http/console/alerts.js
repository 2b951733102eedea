/** @fileoverview A bank's feed of alerts, and what it shares with the page of a trace. */

import { href } from './address.js';
import { get, getExactly, queryOf } from './api.js';
import { behindCaution } from './decisions.js';
import { el, fill } from './dom.js';
import { count, day, exact, moment, plural } from './format.js';
import { groupButton } from './groups.js';
import { accountId, actionButton, card, empty, heading, link, note } from './parts.js';
import { PAGE_ROWS, fitTables, table } from './table.js';

const LISTED_PAYMENTS = 5;
const SHORT_ID = 8;

export function traceLink(id) {
  return link(href(`traces/${id}`), id.slice(0, SHORT_ID));
}

export function booked({ booked_at }) {
  if (booked_at === '') return 'undated';
  return booked_at.includes('T') ? moment(booked_at) : day(booked_at);
}

/** The other end of a payment. A bank keeps no id of a payer at another. */
export function party(bank, account) {
  if (bank === '') return 'a non-member';
  return account === undefined ? bank : [accountId(account), ` at ${bank}`];
}

/** The highest number so far. Asking for it leaves no line in the audit log. */
export async function lastAlert() {
  return (await get('alerts', { limit: 0 })).last;
}

function paidOn({ paid_out }) {
  if (paid_out.length === 0) return note('nothing so far');
  const line = (paid) =>
    el('li', {}, `${exact(paid.amount)} to `, party(paid.to_bank, paid.to_account), note(booked(paid)));
  const more = paid_out.length - LISTED_PAYMENTS;
  return [el('ul', {}, paid_out.slice(0, LISTED_PAYMENTS).map(line)), more > 0 && note(`and ${plural(more, 'more payment')}`)];
}

const COLUMNS = [
  { title: 'Alerted', cell: (alert) => moment(alert.alerted_at) },
  { title: 'Account', cell: (alert) => accountId(alert.account) },
  {
    title: 'Hop',
    numeric: true,
    help: 'Payments from the report. The further, the less sure.',
    cell: (alert) => count(alert.hop),
  },
  {
    title: 'Paid in',
    cell: (alert) => [`${exact(alert.amount)} from `, party(alert.from_bank, alert.from_account), note(booked(alert))],
  },
  { title: 'Paid on', cell: paidOn },
  { title: 'Trace', cell: (alert) => traceLink(alert.trace) },
];

function feedOf(view, { alerts }, before) {
  const group = view.manifest?.groups ? [{ title: 'Group', cell: (alert) => groupButton(alert.account) }] : [];
  const shown = alerts.slice(-PAGE_ROWS);
  const hasOlder = alerts.length > shown.length;
  return [
    shown.length === 0 ? empty('No trace has reached an account here.') : table([...COLUMNS, ...group], [...shown].reverse()),
    (hasOlder || before !== undefined) &&
      el(
        'nav',
        { class: 'pager', 'aria-label': 'Pages' },
        el('span'),
        before !== undefined && link(href('alerts'), 'Newest'),
        hasOlder && link(href('alerts', { before: shown[0].number }), 'Older'),
      ),
  ];
}

export async function alertsPage(view) {
  const { before } = view.address.query;
  const query = { before: before ?? Number.MAX_SAFE_INTEGER, limit: PAGE_ROWS + 1, paid_out: true };
  const read = () => getExactly(`alerts${queryOf(query)}`);
  let page = await read();
  const feed = el('div', {}, feedOf(view, page, before));
  const update = async () => {
    page = await read();
    fill(feed, feedOf(view, page, before));
    fitTables();
  };
  view.lookForNews = async () => {
    // A new row would move the link that is about to be clicked.
    if (before !== undefined || feed.querySelector(':is(a, button):is(:hover, :focus)')) return;
    if ((await lastAlert()) !== page.last) await update();
  };
  return [
    heading(
      'Alerts',
      `Accounts at ${view.site} that reported money has reached. An alert is a lead, and no proof. `,
      link(href('traces'), 'Start a trace'),
      '.',
    ),
    behindCaution(page),
    card('Newest first', actionButton('Refresh', update, { class: 'quiet' }), feed),
  ];
}
