/** @fileoverview Starting a trace, the list of a bank's own, and the page of one. */

import { href } from './address.js';
import { booked, lastAlert, party, traceLink } from './alerts.js';
import { get, getExactly, postOnce } from './api.js';
import { behindCaution } from './decisions.js';
import { el, fill } from './dom.js';
import { capitalized, count, exact, moment } from './format.js';
import { accountId, actionButton, card, empty, heading, link, note } from './parts.js';
import { PAGE_ROWS, fitTables, pagedTable, table } from './table.js';

/** Each reading leaves a line in the audit log, so later ones wait for a new alert. */
const EAGER_MILLIS = 60000;

function startForm() {
  const field = (attributes) => el('input', { type: 'text', autocomplete: 'off', spellcheck: 'false', ...attributes });
  const transaction = field({ class: 'account', 'data-first': true });
  const account = field({ class: 'account' });
  const since = field({ type: 'datetime-local' });
  const reason = field({ required: true, maxlength: 500, spellcheck: 'true' });
  const problem = el('p', { class: 'problem', role: 'alert' });
  // A second click, or a retry, starts no second trace.
  const keys = new Map();
  const send = async (event) => {
    event.preventDefault();
    problem.textContent = '';
    const body = {
      reason: reason.value,
      transaction_id: transaction.value || undefined,
      account: account.value || undefined,
      since: since.value ? new Date(since.value).toISOString() : undefined,
    };
    if (!body.transaction_id && !body.account) {
      problem.textContent = 'Give the payment’s transaction id, or an account.';
      return;
    }
    const asked = JSON.stringify(body);
    if (!keys.has(asked)) keys.set(asked, crypto.randomUUID());
    try {
      location.hash = href(`traces/${(await postOnce('traces', body, keys.get(asked))).id}`);
    } catch (error) {
      problem.textContent = `That did not work: ${error.message}.`;
    }
  };
  const labelled = (label, input) => el('label', {}, el('span', {}, label), input);
  return el(
    'form',
    { class: 'report', on: { submit: send } },
    labelled('Transaction id', transaction),
    labelled('Or an account', account),
    labelled('Since (optional)', since),
    labelled('Reason', reason),
    el('button', { type: 'submit' }, 'Start the trace'),
    problem,
  );
}

function origin({ transaction_id, account }) {
  return transaction_id === undefined ? ['account ', accountId(account)] : ['payment ', accountId(transaction_id)];
}

export async function tracesPage(view) {
  const query = { offset: view.address.query.offset ?? 0, limit: PAGE_ROWS };
  const page = await get('traces', query);
  const shown = [
    { title: 'Trace', cell: ({ id }) => traceLink(id) },
    { title: 'From', cell: ({ started }) => origin(started) },
    { title: 'Reason', cell: ({ started }) => [el('bdi', { class: 'wrap' }, started.reason), note(`${started.by}, ${moment(started.at)}`)] },
    { title: 'Alerts here', numeric: true, cell: ({ alerts }) => count(alerts) },
  ];
  return [
    heading('Traces', 'A trace follows reported money from bank to bank. Each bank that it reaches gets an alert for its own account.'),
    behindCaution(page),
    page.enabled
      ? card(
          'Start a trace',
          note(`${count(page.started_today)} of ${count(page.quota)} in the last 24 hours`),
          startForm(),
          note('The payee’s bank learns that the payment is in a trace, and that cannot be taken back. The reason stays here, in the audit log.'),
        )
      : card('Start a trace', null, empty(`${view.site} takes no part in traces. Its operator can turn them on, once all its nodes are upgraded.`)),
    card('Started here', null, page.total === 0 ? empty('None in the last 30 days.') : pagedTable(view, shown, page.traces, page.total, query)),
  ];
}

function accountCard({ account, hop, armed_until, paid_in, paid_out }) {
  const rows = [
    ...paid_in.map((paid) => ({ ...paid, way: 'In', other: party(paid.from_bank, paid.from_account) })),
    ...paid_out.map((paid) => ({ ...paid, way: 'Out', other: party(paid.to_bank, paid.to_account) })),
  ];
  const shown = [
    { title: 'Payment', cell: ({ way, other }) => [way === 'In' ? 'In, from ' : 'Out, to ', other] },
    { title: 'Booked', cell: booked },
    { title: 'Hop', numeric: true, cell: (row) => count(row.hop) },
    { title: 'Amount', numeric: true, cell: (row) => exact(row.amount) },
  ];
  return el(
    'section',
    { class: 'card', 'aria-label': `Account ${account}` },
    el(
      'div',
      { class: 'card-head' },
      el('h2', {}, accountId(account), hop === 0 ? ', where it began' : `, at hop ${hop}`),
      armed_until && note(`Armed: payments booked until ${moment(armed_until)} are followed as they come`),
    ),
    rows.length === 0 ? empty('None of its payments is followed so far.') : table(shown, rows),
  );
}

function bodyOf({ accounts, omitted }) {
  const shown = [
    { title: 'Account', cell: ({ account }) => account !== undefined && accountId(account) },
    { title: 'Left out', cell: ({ detail }) => capitalized(detail) },
    { title: 'Bank', cell: ({ bank }) => bank },
    { title: 'Count', numeric: true, cell: (row) => count(row.count) },
  ];
  return [
    accounts.map(accountCard),
    card('Left out', null, omitted.length === 0 ? empty('Nothing was left out here.') : table(shown, omitted)),
  ];
}

export async function tracePage(view) {
  const path = `traces/${encodeURIComponent(view.address.item)}`;
  const openedAt = Date.now();
  let last = await lastAlert();
  let trace = await getExactly(path);
  const body = el('div', { class: 'stack' }, bodyOf(trace));
  const update = async () => {
    const newer = await getExactly(path);
    if (JSON.stringify(newer) === JSON.stringify(trace)) return;
    trace = newer;
    fill(body, bodyOf(trace));
    fitTables();
  };
  view.lookForNews = async () => {
    const before = last;
    last = await lastAlert();
    if (last !== before || Date.now() - openedAt < EAGER_MILLIS) await update();
  };
  const { started } = trace;
  return [
    heading(
      `Trace ${trace.id}`,
      started
        ? [`${started.by} started it on ${moment(started.at)} from `, origin(started), ': ', el('bdi', { class: 'wrap' }, started.reason)]
        : 'Another bank started it.',
    ),
    behindCaution(trace),
    el(
      'div',
      { class: 'card-head' },
      note(`Only the accounts at ${view.site} are shown. Other banks alert their own analysts. `, link(href('alerts'), 'All alerts')),
      actionButton('Refresh', update, { class: 'quiet' }),
    ),
    body,
  ];
}
