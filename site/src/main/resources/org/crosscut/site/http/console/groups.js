/** @fileoverview The listed groups, the page of any group, and the ways into one. */

import { groupHref, hrefIn } from './address.js';
import { findInClustering, get, getExactly } from './api.js';
import { bankName } from './bars.js';
import { clusterLink } from './columns.js';
import { decisions, dismissedColumn, markWatched, watchControl } from './decisions.js';
import { el, fill } from './dom.js';
import { count, day, exact, percent, plural, sentence } from './format.js';
import { dismissedFilter, idForm, neighbours, shapeFilter } from './leads.js';
import { accountId, actionButton, card, downloadButton, empty, figures, filter, heading, link, note, tag } from './parts.js';
import { fitTables, PAGE_ROWS, pagedTable, table } from './table.js';

const SHAPES = ['web', 'chain', 'cycle', 'layers', 'fan-in', 'fan-out', 'funnel'];
const ROWS_IN_A_CLUSTER = 10;

/** Null once they are ready. */
function whyNone({ id, groups }) {
  if (groups === undefined) return `Clustering ${id} has no groups here. They need level 4, and a standby has none.`;
  if (groups.state === 'pending') return 'The groups are still being made. They come within minutes of a round.';
  return groups.state === 'failed' ? sentence(`The groups of clustering ${id} failed: ${groups.reason}`) : null;
}

/** Says why there are none, and calls `then` with the manifest when that has changed. */
function absence(view, then) {
  if (view.manifest.groups?.state === 'pending') {
    view.lookForNews = async () => {
      const manifest = await get(view.base);
      if (manifest.groups.state === 'pending') return;
      view.lookForNews = null;
      await then(manifest);
    };
  }
  return empty(whyNone(view.manifest));
}

function absentPage(view) {
  return [heading('Groups'), el('div', { class: 'card' }, absence(view, view.refresh))];
}

/** The list's filters. A group's address has them too, and its place as `at`. */
function listOf(view) {
  const { cluster, own, shape, dismissed } = view.address.query;
  return { cluster, own, shape, dismissed };
}

function columnsOf(view, rows) {
  const number = (title, field) => ({ title, numeric: true, cell: (row) => count(row[field]) });
  const why = ({ attention, reason }) => el('div', { class: 'wrap' }, attention && el('strong', {}, `${attention} `), reason);
  return [
    { title: 'Group', cell: (row) => link(groupHref(row.id, row.from), row.id) },
    number('Rank', 'rank'),
    { title: 'Score', help: 'It orders the list, and is no probability', numeric: true, cell: (row) => row.score.toFixed(2) },
    number('Accounts', 'accounts'),
    view.atBank && number(`At ${view.site}`, 'own_accounts'),
    { title: 'Why it is listed', cell: why },
    rows.some((row) => row.dismissed) && dismissedColumn,
  ].filter(Boolean);
}

async function readList(view, list, query) {
  const { groups, total } = await get(`${view.base}/groups`, { ...list, ...query });
  return { total, rows: groups.map((row, i) => ({ ...row, from: { ...list, at: Number(query.offset) + i } })) };
}

export async function groupsPage(view) {
  if (whyNone(view.manifest)) return absentPage(view);
  const query = { offset: view.address.query.offset ?? 0, limit: PAGE_ROWS };
  const { rows, total } = await readList(view, listOf(view), query);
  return [
    heading(
      'Groups',
      'Accounts that deal much with each other, led by those that pass money on across banks. ',
      view.atBank && 'Groups with a watched or alerted account come first. ',
      'A rank is a reason to look, not a finding.',
    ),
    el(
      'div',
      { class: 'filters' },
      view.atBank && filter(view, 'own', [['All banks'], [`With accounts at ${view.site}`, 'true']]),
      filter(view, 'cluster', [['All clusters']], (cluster) => `In cluster ${cluster}`),
      dismissedFilter(view),
      shapeFilter(view, SHAPES),
      idForm(view, 'group', 'G14-5731'),
    ),
    el(
      'div',
      { class: 'card' },
      total === 0 ? empty('This clustering lists no such group.') : pagedTable(view, columnsOf(view, rows), rows, total, query),
    ),
  ];
}

/** The card on a cluster's page. */
export async function groupsInside(view, cluster) {
  const title = 'Groups here';
  if (whyNone(view.manifest)) {
    const box = el('div', { class: 'stack' });
    const show = async (manifest) => {
      fill(box, await groupsInside({ ...view, manifest }, cluster));
      fitTables();
    };
    return fill(box, card(title, null, absence(view, show)));
  }
  const list = { cluster, dismissed: view.atBank ? 'show' : null };
  const { rows, total } = await readList(view, list, { offset: 0, limit: ROWS_IN_A_CLUSTER });
  return card(
    title,
    total > rows.length && link(hrefIn(view, 'groups', list), `All ${count(total)}`),
    total === 0 ? empty('No listed group has most of its accounts here.') : table(columnsOf(view, rows), rows),
  );
}

/** For the reply to a look-up in the clustering with this manifest. */
export function groupOf({ group }, manifest) {
  if (group) return link(groupHref(group), group);
  return note({ ready: 'none', pending: 'still being made' }[manifest.groups?.state] ?? 'not known');
}

/** It looks the account up only when it is pressed, since that is audited. */
export function groupButton(account) {
  const open = async () => {
    const manifest = await get('clusterings/latest');
    const label = await findInClustering(`clusterings/${manifest.id}/accounts`, { account });
    if (label?.group) {
      location.hash = groupHref(label.group);
      return;
    }
    const none = label ? 'It is in no group.' : `It is not in clustering ${manifest.id}.`;
    button.replaceWith(note((label && whyNone(manifest)) ?? none));
  };
  const button = actionButton('Open its group', open, { class: 'quiet' });
  return button;
}

export async function groupPage(view) {
  if (whyNone(view.manifest)) return absentPage(view);
  const group = await get(`${view.base}/groups/${encodeURIComponent(view.address.item)}`);
  const { id, rank, clustering, members = [], dismissed, notes = [] } = group;
  const path = `${view.base}/groups/${id}`;
  const [pager, evidence] = await Promise.all([
    view.address.query.at !== undefined && neighbours(view, 'groups', listOf(view), group),
    members.length > 0 && getExactly(`${path}/evidence`),
  ]);
  for (const { account, watched } of members) markWatched(account, watched);
  const save = (what) => downloadButton(`Download ${what}`, `${path}/${what}.csv`, {}, `${id}-${view.site}-${what}.csv`);
  const isBack = !dismissed && notes.some(({ action, stands }) => action === 'dismiss' && stands);
  return [
    pager,
    heading(
      `Group ${id}`,
      rank === undefined ? 'Not listed' : `With score ${group.score.toFixed(2)} and rank ${count(rank)}`,
      ` in clustering ${clustering}. Other banks know it by the same id, but only in this clustering. Its cluster is `,
      clusterLink(view, group.cluster),
      '.',
    ),
    isBack && el('p', { class: 'caution' }, 'Since it was dismissed, it has changed much or had an alert.'),
    decisions(view, 'groups', group, { item: id, poll: { brief: true }, until: 'it changes much, or another member has an alert' }),
    groupBody(view, group, evidence, save),
  ];
}

/** Also that of a pinned case. `save` makes the button for its members or its payments. */
export function groupBody(view, group, evidence, save) {
  const { rank, accounts, banks, kept, passed, own_accounts: own, attention, reason } = group;
  const isListed = rank !== undefined;
  const about = isListed ? '' : '≈';
  const facts = [
    ['Accounts', about + count(accounts), own === undefined ? '' : `${count(own)} at ${view.site}`],
    isListed && ['Banks', count(banks), ''],
    ['Kept', about + percent(kept), 'of an account’s money stays inside'],
    isListed && ['Passed on', percent(passed), 'of the money inside'],
  ];
  const why = [
    attention && el('p', {}, el('strong', {}, attention)),
    el('p', {}, reason),
    note(isListed ? 'These figures come from the hub’s sample.' : 'A bank is told only rough figures of a group that is not listed.'),
  ];
  const nobody = view.atBank ? `It has no account at ${view.site}.` : 'The hub knows no accounts.';
  return [
    figures(...facts.filter(Boolean)),
    card(isListed ? 'Why it is listed' : 'What is known', group.shape && tag(group.shape), why),
    evidence && evidence.totals.length > 0
      ? [
          card(`Accounts at ${view.site}`, save('members'), memberTable(view, group, evidence)),
          card(`Payments at ${view.site}`, save('payments'), paymentTable(view, evidence)),
        ]
      : card('Accounts', null, empty(`${nobody} Each bank sees its own members, and their payments.`)),
  ];
}

function memberTable(view, { members = [] }, { totals, partial }) {
  const alerted = new Set(members.filter((one) => one.alerted).map(({ account }) => account));
  const sum = (title, field) => ({ title, numeric: true, cell: (row) => exact(row[field]) });
  const name = ({ account }) => [
    accountId(account),
    alerted.has(account) && [' ', tag('alerted')],
    partial.includes(account) && note('It has too many payments to read, so its sums are too low.'),
  ];
  const shown = [
    { title: 'Account', cell: name },
    sum('From members here', 'received_here'),
    sum('To members here', 'paid_here'),
    sum('From other banks', 'received_abroad'),
    sum('To other banks', 'paid_abroad'),
    { title: 'Watchlist', cell: (row) => watchControl(view, row.account) },
  ];
  return [
    el('div', { class: 'tall', tabindex: 0 }, table(shown, totals)),
    note(`A bank is not told which accounts of other banks are in the group, so sums with those banks cover all their customers.`),
  ];
}

function paymentTable(view, { payments, omitted }) {
  if (payments.length === 0) return empty('The ledger has none among these accounts, or with other banks.');
  const end = (bank, account) => [
    account !== undefined && [accountId(account), ' '],
    bank !== view.site && bankName(view, bank),
  ];
  const shown = [
    { title: 'Booked', cell: (row) => (row.date ? day(row.date) : 'undated') },
    { title: 'From', cell: (row) => end(row.from_bank, row.from_account) },
    { title: 'To', cell: (row) => end(row.to_bank, row.to_account) },
    { title: 'Amount', numeric: true, cell: (row) => exact(row.amount) },
  ];
  return [
    el('p', {}, `${plural(payments.length, 'payment')}, the earliest first.`, omitted > 0 && ` Another ${count(omitted)} are only in the sums above.`),
    el('div', { class: 'tall', tabindex: 0 }, table(shown, payments)),
    note('Each row is a pair’s exact sum of one day. An account at another bank may or may not be in the group.'),
  ];
}
