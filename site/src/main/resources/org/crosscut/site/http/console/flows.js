/** @fileoverview The ranked flows, and the page of one. */

import { href, hrefIn, pathOfId } from './address.js';
import { find, findInClustering, get, getExactly } from './api.js';
import { bankLegend, bankMix, bankName } from './bars.js';
import { flowColumns } from './columns.js';
import { decisions, dismissedColumn, markWatched, pastDecisions, watchControl } from './decisions.js';
import { el } from './dom.js';
import { capitalized, count, day, exact, moment, plural, sumOf } from './format.js';
import { bankFilter, changeFilter, dismissedFilter, idForm, movesSince, neighbours, shapeFilter } from './leads.js';
import {
  accountId,
  card,
  columns,
  downloadButton,
  empty,
  filter,
  heading,
  link,
  note,
  tag,
} from './parts.js';
import { flowPicture, SHAPES } from './picture.js';
import { PAGE_ROWS, pagedTable, table } from './table.js';

const LISTS = [['All lists'], ['Main', 'main'], ['Busy accounts', 'busy'], ['Watched', 'watched']];

/** The list's filters. A flow's address has them too, and its place as `at`. */
function listOf(view) {
  const { bank, list, shape, change, dismissed } = view.address.query;
  return { bank, list, shape, change, dismissed };
}

export async function flowsPage(view) {
  const list = listOf(view);
  const query = { offset: view.address.query.offset ?? 0, limit: PAGE_ROWS };
  const [page, { since }] = await Promise.all([
    get(`${view.base}/flows`, { ...list, ...query }),
    get(`${view.base}/summary`),
  ]);
  const rows = page.flows.map((row, i) => ({ ...row, from: { ...list, at: Number(query.offset) + i } }));
  const shown = [...Object.values(flowColumns(view, since)), ...(list.dismissed ? [dismissedColumn] : [])];
  return [
    heading(
      'Flows',
      'Money that moved through several accounts within days, in payments that are new for them. ',
      'A rank is a reason to look, not a finding.',
    ),
    absentBanks(view, page.searched),
    page.searched.length > 0 && [
      el(
        'div',
        { class: 'filters' },
        bankFilter(view),
        changeFilter(view, since && 'New or changed'),
        dismissedFilter(view),
        idForm(view, 'flow', 'F12-7'),
      ),
      el(
        'div',
        { class: 'card' },
        el('div', { class: 'filters' }, filter(view, 'list', LISTS), shapeFilter(view, SHAPES)),
        page.total === 0
          ? empty('This clustering has no such flow.')
          : [bankLegend(view), pagedTable(view, shown, rows, page.total, query)],
      ),
    ],
  ];
}

function absentBanks(view, searched) {
  const absent = Object.keys(view.manifest.cuts).filter((bank) => !searched.includes(bank));
  return (
    absent.length > 0 &&
    el(
      'p',
      { class: 'caution' },
      searched.length === 0
        ? 'No bank searched for flows in this round. '
        : `No flow goes through ${absent.join(', ')}, which did not search. `,
      'A bank searches if its rows have booking dates, and its policy has flows on.',
    )
  );
}

export async function flowPage(view) {
  const item = view.address.item.toUpperCase();
  const path = `${view.base}/flows/${encodeURIComponent(item)}`;
  view.sameInNewer = pathOfId(item);
  const flow = await (view.sameInNewer ? findInClustering(path, {}) : get(path));
  if (flow === null) return unlistedFlowPage(view, item);
  const hasMerged = view.sameInNewer !== null && item !== flow.id;
  view.sameInNewer ??= pathOfId(flow.id);
  const isHere = view.atBank && Object.hasOwn(flow.accounts_by_bank, view.site);
  const [pager, evidence] = await Promise.all([
    neighbours(view, 'flows', listOf(view), flow),
    isHere && getExactly(`${path}/evidence`),
  ]);
  for (const { account } of evidence.nodes ?? []) markWatched(account, evidence.watched.includes(account));
  const save = (what) =>
    downloadButton(
      `Download ${what}`,
      `${view.base}/flow-${what}`,
      { rank: flow.rank },
      `${flow.id}-clustering-${flow.clustering}-${view.site}-${what}.csv`,
    );
  return [
    pager,
    heading(
      `Flow ${flow.id}`,
      `${standing(flow)} in clustering ${flow.clustering}.`,
      flow.list !== 'watched' && ' Other banks know it by the same id.',
    ),
    hasMerged && el('p', { class: 'caution' }, `${item} has merged into ${flow.id}, which this page shows.`),
    decisions(view, 'flows', flow),
    flowBody(view, flow, evidence, save),
  ];
}

function standing({ shape, rank, score }) {
  return `${capitalized(shape)}, with score ${score.toFixed(2)} and rank ${count(rank)}`;
}

async function unlistedFlowPage(view, id) {
  const [{ clusterings }, { cases }, decided] = await Promise.all([
    get('clusterings'),
    view.atBank ? get('cases', { of: id }) : { cases: [] },
    pastDecisions(view, id),
  ]);
  const found = await Promise.all(clusterings.map((one) => find(`clusterings/${one.id}/flows/${id}`)));
  const listing = ({ clustering, rank }) =>
    link(href(`flows/${id}`, { in: clustering }), `Rank ${count(rank)} in clustering ${clustering}`);
  const places = [
    ...cases.map(({ name }) => link(href(`cases/${name}`), `Pinned case ${name}`)),
    ...found.filter(Boolean).map(listing),
  ];
  return [
    heading(
      `${id} is not listed`,
      `Clustering ${view.manifest.id} does not have it. `,
      'A flow drops out if its payments grow old or are undone, if stronger ones take its place, ',
      'if one of its banks does not search, or if its account is no longer watched.',
    ),
    decided,
    card(
      'Where to find it',
      null,
      places.length === 0
        ? empty('No clustering that is kept here lists it.')
        : el('ul', {}, places.map((place) => el('li', {}, place))),
    ),
  ];
}

/** Also that of a pinned case. `save` makes the button for its members or its payments. */
export function flowBody(view, flow, evidence, save) {
  const why = [el('p', {}, flow.reason), note(past(flow))];
  if (!evidence || evidence.nodes.length === 0) {
    const text = view.atBank ? `It has no account at ${view.site}.` : 'The hub knows no accounts.';
    return [
      columns(card('Why it is listed', tag(flow.change), why), bankMix(view, flow)),
      card('The flow', null, empty(`${text} Each bank in it sees its picture, and its own payments.`)),
    ];
  }
  return [
    card(
      'The flow',
      tag(flow.change),
      why,
      evidence.omitted && el('p', { class: 'caution' }, evidence.omitted),
      flowPicture(view, evidence),
      note(
        `Filled boxes are accounts at ${view.site}. Dashed arrows run between other banks’ accounts, `,
        'so their amounts and dates are not known here. ',
        flow.list === 'watched'
          ? `Only ${view.site} sees this flow.`
          : 'Every bank in it sees the same numbers in this clustering.',
      ),
    ),
    card(`Payments at ${view.site}`, save('payments'), paymentTable(view, evidence)),
    card(`Accounts at ${view.site}`, save('members'), accountTable(view, evidence)),
  ];
}

function past(flow) {
  const { change, first_clustering, first_at, earlier_rank } = flow;
  if (change === 'new') return 'It is listed for the first time.';
  return [
    `It was first listed in clustering ${first_clustering}`,
    first_at && `, of ${moment(first_at)}`,
    `, and last had rank ${count(earlier_rank)}`,
    movesSince(flow),
  ];
}

function paymentsOf({ arrows }) {
  return arrows.flatMap(({ from, to, payments }) => payments.map((one) => ({ from, to, ...one })));
}

function paymentTable(view, evidence) {
  const end = (number) => {
    const { bank, account } = evidence.nodes[number];
    const name = account === undefined ? bankName(view, bank) : accountId(account);
    return [el('span', { class: 'note number' }, `#${number} `), name];
  };
  const rows = paymentsOf(evidence).sort((a, b) => a.date.localeCompare(b.date));
  const shown = [
    { title: 'Booked', cell: (row) => day(row.date) },
    { title: 'From', cell: (row) => end(row.from) },
    { title: 'To', cell: (row) => end(row.to) },
    { title: 'Amount', numeric: true, cell: (row) => exact(row.amount) },
    { title: 'Transfers', numeric: true, cell: (row) => count(row.transfers) },
  ];
  return [
    el('p', {}, `${plural(rows.length, 'payment')}, the earliest first.`),
    el('div', { class: 'tall', tabindex: 0 }, table(shown, rows)),
    note('Each row is the exact sum of a pair’s transfers on one day, in the weeks that were searched.'),
  ];
}

function accountTable(view, evidence) {
  const payments = paymentsOf(evidence);
  const sum = (title, end) => ({
    title,
    numeric: true,
    cell: ({ number }) =>
      exact(sumOf(payments.filter((one) => one[end] === number).map(({ amount }) => amount))),
  });
  const name = (row) => [el('span', { class: 'note number' }, `#${row.number} `), accountId(row.account)];
  const shown = [
    { title: 'Account', cell: name },
    sum('Received in this flow', 'to'),
    sum('Paid in this flow', 'from'),
    { title: 'Watchlist', cell: (row) => watchControl(view, row.account) },
  ];
  return [
    table(shown, evidence.nodes.map((node, number) => ({ ...node, number })).filter((node) => 'account' in node)),
    evidence.omitted && el('p', { class: 'caution' }, evidence.omitted),
    note('These sums leave out an account’s other payments, such as its usual ones and any with non-members.'),
  ];
}
