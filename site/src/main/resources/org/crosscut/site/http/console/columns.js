/** @fileoverview The columns and headline figures of clusters and candidates, for every page. */

import { hrefIn } from './address.js';
import { bankStrip } from './bars.js';
import { amount, count, percent, plural, ratio } from './format.js';
import { link, tag } from './parts.js';

const VOLUME = 'The weight of all its accounts’ edges';
const CUT = 'The weight of the edges that leave it';
const CONDUCTANCE = 'The share of its volume that leaves it; lower is more closed';
const CROSSING = 'Of the money inside it, the share that goes between banks';

export function clusterName(view, id) {
  return `${id < view.manifest.k ? 'Cluster' : 'Island'} ${id}`;
}

export function clusterLink(view, id) {
  return link(hrefIn(view, `clusters/${id}`), clusterName(view, id));
}

export function candidateLink(view, rank) {
  return link(hrefIn(view, `candidates/${rank}`), `Candidate ${rank}`);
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

export function candidateColumns(view) {
  return {
    rank: {
      title: 'Rank',
      sort: 'rank',
      first: 'asc',
      cell: (row) => candidateLink(view, row.rank),
    },
    ...common(view),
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
    ['Volume', amount(group.volume), 'weight of its accounts’ edges'],
    ['Cut', amount(group.cut), 'weight that leaves it'],
    ['Conductance', ratio(group.conductance), 'lower is more closed'],
  ];
}
