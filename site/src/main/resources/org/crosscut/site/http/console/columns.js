/** @fileoverview The columns and headline figures of clusters, candidates and flows. */

import { href, hrefIn } from './address.js';
import { bankStrip } from './bars.js';
import { el } from './dom.js';
import { amount, count, percent, plural, ratio, roundedSum } from './format.js';
import { link, tag } from './parts.js';
import { shapeName } from './picture.js';

const VOLUME = 'The weight of all its accounts’ edges';
const CUT = 'The weight of the edges that leave it';
const CONDUCTANCE = 'The share of its volume that leaves it; lower is more closed';
const CROSSING = 'Of the weight inside it, the share that goes between banks';
const FLOW_SCORE = 'It orders the flows of one list, and is no probability';
const UNITS = { amount: 'money', count: 'payments', log: 'weight' };

/** What the view's weights measure. */
export function unitOf(view) {
  return UNITS[view.manifest.weights];
}

export function clusterName(view, id) {
  return `${id < view.manifest.k ? 'Cluster' : 'Island'} ${id}`;
}

export function clusterLink(view, id) {
  return link(hrefIn(view, `clusters/${id}`), clusterName(view, id));
}

export function candidateLink(view, rank, query = {}) {
  return link(hrefIn(view, `candidates/${rank}`, query), `Candidate ${rank}`);
}

function numeric(title, sort, format, more = {}) {
  return { title, sort, numeric: true, cell: (row) => format(row[sort]), ...more };
}

function common(view) {
  return {
    accounts: numeric('Accounts', 'accounts', count),
    banks: numeric('Banks', 'banks', count),
    mix: { title: 'Bank mix', cell: (row) => bankStrip(view, row) },
    volume: numeric('Volume', 'volume', amount, { help: VOLUME }),
    conductance: numeric('Conductance', 'conductance', ratio, { help: CONDUCTANCE, first: 'asc' }),
  };
}

export function clusterColumns(view) {
  const { accounts, banks, mix, volume, conductance } = common(view);
  return {
    id: {
      title: 'Id',
      sort: 'cluster',
      first: 'asc',
      cell: (row) => clusterLink(view, row.cluster),
    },
    accounts,
    banks,
    mix,
    volume,
    cut: numeric('Cut', 'cut', amount, { help: CUT }),
    conductance,
    change: { title: 'Change', cell: (row) => tag(row.change) },
  };
}

function ringChange({ change, earlier_rank, joined, left }) {
  const moves = [joined > 0 && `+${joined}`, left > 0 && `−${left}`].filter(Boolean).join(' ');
  const details = [moves, earlier_rank && `was ${earlier_rank}`].filter(Boolean).join(', ');
  return [tag(change), ' ', el('span', { class: 'note' }, details)];
}

/** For a page of candidates. A row's `from` is the list that its link remembers. */
export function candidateColumns(view, { since, candidates }) {
  const { accounts, banks, mix, volume, conductance } = common(view);
  const haveIds = candidates.every((row) => row.id !== undefined);
  return {
    rank: {
      title: 'Rank',
      sort: 'rank',
      first: 'asc',
      cell: (row) => candidateLink(view, row.rank, row.from),
    },
    ...(haveIds && { id: { title: 'Id', cell: (row) => row.id } }),
    ...(haveIds && since !== undefined && { change: { title: 'Change', cell: ringChange } }),
    score: { title: 'Score', numeric: true, cell: (row) => amount(row.score) },
    accounts,
    banks,
    mix,
    volume,
    conductance,
    crossing: numeric('Cross-bank', 'cross_bank_share', percent, { help: CROSSING }),
    place: {
      title: 'Found',
      cell: (row) => [
        row.found_as === 'hidden' ? 'inside ' : 'as ',
        clusterLink(view, row.cluster),
      ],
    },
  };
}

/** What a cluster's page and a candidate's have in common. */
export function groupFigures(group) {
  return [
    ['Accounts', count(group.accounts), `at ${plural(group.banks, 'bank')}`],
    ['Volume', roundedSum(group.volume), 'weight of its edges'],
    ['Cut', roundedSum(group.cut), 'weight that leaves it'],
    ['Conductance', ratio(group.conductance), 'lower is more closed'],
  ];
}

/** A row's `from` is the list that its link remembers. `since` is the clustering before, if any. */
export function flowColumns(view, since) {
  const number = (title, field, help = null) => ({ title, help, numeric: true, cell: (row) => count(row[field]) });
  return {
    id: { title: 'Flow', cell: (row) => link(hrefIn(view, `flows/${row.id}`, row.from), row.id) },
    rank: number('Rank', 'rank'),
    shape: { title: 'Shape', cell: (row) => shapeName(row.shape) },
    ...(since !== undefined && { change: { title: 'Change', cell: ringChange } }),
    score: { title: 'Score', help: FLOW_SCORE, numeric: true, cell: (row) => row.score.toFixed(2) },
    accounts: number('Accounts', 'accounts'),
    pairs: number('Pairs', 'pairs', 'Payers with a payee'),
    banks: number('Banks', 'banks'),
    mix: common(view).mix,
    list: { title: 'List', cell: (row) => row.list },
  };
}

export function flowLinks(clustering, ids) {
  const one = (id, i) => [i > 0 && ', ', link(href(`flows/${id}`, { in: clustering }), id)];
  return el('span', { class: 'wrap' }, ids.map(one));
}
