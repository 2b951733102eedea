/** @fileoverview This bank's part of a ring candidate: its members, their payments, and the files. */

import { hrefIn } from './address.js';
import { get, getExactly } from './api.js';
import { bankColour, bankName } from './bars.js';
import { el } from './dom.js';
import { count, exact, plural, weight } from './format.js';
import { accountId, card, columns, downloadButton, empty, link, note, tag } from './parts.js';
import { ringDrawing } from './ring.js';
import { table } from './table.js';

/** Money received from another bank is unknown if this bank was sent no copy of the transfers. */
const ifKnown = (value, format) => (value === undefined ? 'unknown' : format(value));

/** `mergedId` is that of a ring that merged into it, if the reader asked for that one. */
export async function evidence(view, candidate, mergedId) {
  if (!view.atBank) {
    return card(
      'Members',
      null,
      empty('The hub knows no accounts. Each bank’s console shows its own members.'),
    );
  }
  // Reading members is audited, so it is not asked for when the answer is known to be empty.
  if (!Object.hasOwn(candidate.accounts_by_bank, view.site) && !(candidate.left > 0) && !candidate.absorbed) {
    return noneHere(view, {});
  }
  const path = `${view.base}/candidates/${candidate.rank}`;
  const part = await getExactly(`${path}/members`);
  // The candidate's own evidence names those that were left behind only in the round of the merge.
  if (mergedId && !part.left_behind?.some(({ ring }) => ring === mergedId)) {
    const { left = [] } = await get(`${view.base}/candidates/${mergedId}/members`);
    part.left_behind = [...(part.left_behind ?? []), ...left.map((account) => ({ account, ring: mergedId }))];
  }
  const name = `${candidate.id ?? `candidate-${candidate.rank}`}-clustering-${candidate.clustering}`;
  const save = (what) =>
    downloadButton(`Download ${what}`, `${path}/${what}.csv`, {}, `${name}-${view.site}-${what}.csv`);
  return ringEvidence(view, candidate, part, save);
}

/** Also that of a pinned case. `save` makes the button for its members or its payments. */
export function ringEvidence(view, candidate, part, save) {
  if (part.accounts.length === 0) return noneHere(view, part);
  const payments = part.payments ?? weightsAsPayments(view, part.pairs);
  return [
    members(view, candidate, part, save('members')),
    columns(
      card(
        `Its part at ${view.site}`,
        note(`${plural(candidate.accounts - part.accounts.length, 'account')} elsewhere`),
        drawing(view, part.accounts, payments),
      ),
      card(
        'Payments',
        part.payments && save('payments'),
        payments.length === 0
          ? empty('This bank has no record of a payment between them, or with its other banks.')
          : [
              el('p', {}, `${plural(payments.length, 'total')}, the largest first.`),
              el('div', { class: 'tall', tabindex: 0 }, paymentTable(view, payments, !part.payments)),
            ],
      ),
    ),
  ];
}

function noneHere(view, part) {
  const list = { ...view.address.query, at: null, bank: view.site };
  const ours = link(hrefIn(view, 'candidates', list), 'See those that have one.');
  return card('Members', null, empty(`It has no account at ${view.site}. `, ours), departed(part));
}

function departed({ left = [], left_behind: leftBehind = [] }) {
  const line = (label, ids) =>
    ids.length > 0 &&
    el(
      'p',
      { class: 'departed' },
      label,
      ids.map((id) => [' ', accountId(id)]),
    );
  const ofRing = (id) => leftBehind.filter(({ ring }) => ring === id).map(({ account }) => account);
  const rings = [...new Set(leftBehind.map(({ ring }) => ring))];
  return [line(tag('left'), left), rings.map((id) => line(`Of ${id}, these did not come along:`, ofRing(id)))];
}

/** A release before 0.3 kept only the weights between members here. */
function weightsAsPayments(view, pairs) {
  return pairs
    .map(({ from, to, weight: amount }) => ({
      from_bank: view.site,
      from_account: from,
      to_bank: view.site,
      to_account: to,
      amount,
    }))
    .sort((a, b) => b.amount - a.amount);
}

function members(view, candidate, part, download) {
  const joined = new Set(part.joined);
  const money = (title, field) => ({ title, numeric: true, cell: (row) => ifKnown(row[field], exact) });
  const account = {
    title: 'Account',
    cell: (row) => [accountId(row.account), joined.has(row.account) && [' ', tag('joined')]],
  };
  const amounts = [
    money('Paid to members here', 'paid_here'),
    money('Received from members here', 'received_here'),
    money('Paid to its other banks', 'paid_abroad'),
    money('Received from its other banks', 'received_abroad'),
  ];
  const rows = part.totals ?? part.accounts.map((id) => ({ account: id }));
  return card(
    'Members',
    download,
    el(
      'p',
      {},
      `${count(rows.length)} of its ${count(candidate.accounts)} accounts `,
      `${rows.length === 1 ? 'is' : 'are'} at ${view.site}.`,
    ),
    el('div', { class: 'tall', tabindex: 0 }, table([account, ...(part.totals ? amounts : [])], rows)),
    departed(part),
    candidate.joined + candidate.left > 0 &&
      part.joined === undefined &&
      note(`${view.site} does not keep the clustering to compare with, so who joined or left is not known.`),
    note(
      part.totals
        ? 'Amounts are exact, up to this clustering’s cut. At its other banks all accounts count, ' +
            'since a bank may not learn which of them are members. Money received from them is ' +
            'known only if this bank was sent those transfers too.'
        : 'An earlier release stored this clustering, with weights and no amounts.',
    ),
  );
}

function drawing(view, accounts, payments) {
  const nodes = new Map();
  const node = (bank, account) => {
    const key = JSON.stringify([bank, account]);
    const isBank = account === undefined;
    if (!nodes.has(key)) nodes.set(key, { name: account ?? bank, isBank, colour: bankColour(view, bank) });
    return nodes.get(key);
  };
  accounts.forEach((account) => node(view.site, account));
  const known = payments.filter((payment) => payment.amount !== undefined);
  const arrows = known.map((payment) => ({
    from: node(payment.from_bank, payment.from_account),
    to: node(payment.to_bank, payment.to_account),
    weight: Number(payment.amount),
  }));
  return ringDrawing([...nodes.values()], arrows);
}

function paymentTable(view, payments, areWeights) {
  const side = (bank, account) => (account === undefined ? bankName(view, bank) : accountId(account));
  const sizes = areWeights
    ? [{ title: 'Weight', numeric: true, cell: (row) => weight(row.amount) }]
    : [
        { title: 'Amount', numeric: true, cell: (row) => ifKnown(row.amount, exact) },
        { title: 'Transfers', numeric: true, cell: (row) => ifKnown(row.transfers, count) },
      ];
  return table(
    [
      { title: 'From', cell: (row) => side(row.from_bank, row.from_account) },
      { title: 'To', cell: (row) => side(row.to_bank, row.to_account) },
      ...sizes,
    ],
    payments,
  );
}
