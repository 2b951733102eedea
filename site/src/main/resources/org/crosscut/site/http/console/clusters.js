/** @fileoverview The table of clusters and islands, and the page of one. */

import { hrefIn } from './address.js';
import { get } from './api.js';
import { bankLegend, bankMix } from './bars.js';
import { candidateColumns, clusterColumns, clusterName, groupFigures } from './columns.js';
import { dismissedColumn } from './decisions.js';
import { el } from './dom.js';
import { capitalized, count } from './format.js';
import { groupsInside } from './groups.js';
import {
  card,
  columns,
  downloadButton,
  empty,
  figures,
  filter,
  heading,
  link,
  linkIfKept,
  note,
  tag,
} from './parts.js';
import { pagedTable, pageQuery, table } from './table.js';

const LISTED_CANDIDATES = 10;
const LISTED_SOURCES = 30;

const MEANINGS = {
  new: 'It does not stem from any cluster of',
  grown: 'It has gained accounts since',
  shrunk: 'It has lost accounts since',
  split: 'It is one part of what was a single cluster in',
  merged: 'It joins what were several clusters in',
  steady: 'It is much as it was in',
};

export async function clustersPage(view) {
  const { kind, change } = view.address.query;
  const query = pageQuery(view, { sort: 'accounts', order: 'desc' });
  const page = await get(`${view.base}/clusters`, { ...query, kind, change });
  const compared = page.since !== undefined;
  const shown = Object.entries(clusterColumns(view)).filter(
    ([name]) => compared || name !== 'change',
  );
  const changes = Object.keys(MEANINGS).map((name) => [capitalized(name), name]);
  return [
    heading(
      'Clusters',
      `Clustering ${page.clustering} has ${count(view.manifest.k)}. `,
      'An island is a small group with no payment to or from the rest.',
    ),
    el(
      'div',
      { class: 'filters' },
      filter(view, 'kind', [['All'], ['Clusters', 'cluster'], ['Islands', 'island']]),
      filter(view, 'change', [['Any change'], ...(compared ? changes : [])]),
    ),
    el(
      'div',
      { class: 'card' },
      page.total === 0
        ? empty('Nothing in this clustering matches.')
        : [
            bankLegend(view),
            pagedTable(
              view,
              shown.map(([, column]) => column),
              page.clusters,
              page.total,
              query,
            ),
          ],
    ),
  ];
}

export async function clusterPage(view) {
  const cluster = await get(`${view.base}/clusters/${encodeURIComponent(view.address.item)}`);
  const inside = await get(`${view.base}/candidates`, {
    cluster: cluster.cluster,
    dismissed: view.atBank ? 'show' : null,
    limit: LISTED_CANDIDATES,
  });
  const { clusterings } = await get('clusterings');
  return [
    heading(clusterName(view, cluster.cluster), `In clustering ${cluster.clustering}.`),
    figures(...groupFigures(cluster)),
    columns(bankMix(view, cluster), lineage(cluster, clusterings)),
    ownAccounts(view, cluster),
    await groupsInside(view, cluster.cluster),
    candidatesInside(view, cluster, inside),
  ];
}

function ownAccounts(view, { cluster, clustering, accounts, accounts_by_bank: byBank }) {
  if (!Object.hasOwn(byBank, view.site)) return null;
  const name = `cluster-${cluster}-clustering-${clustering}-${view.site}.csv`;
  return card(
    `Accounts at ${view.site}`,
    downloadButton('Download accounts', `${view.base}/labels`, { cluster }, name),
    el('p', {}, `This bank holds ${count(byBank[view.site])} of its ${count(accounts)}.`),
  );
}

function lineage({ since, change, from }, kept) {
  if (since === undefined) {
    return card('What changed', null, empty('There is no earlier clustering to compare it with.'));
  }
  const sources = from
    .slice(0, LISTED_SOURCES)
    .map((id, place) => [
      place > 0 && ', ',
      linkIfKept(kept, since, `clusters/${id}`, `cluster ${id}`),
    ]);
  const more = from.length - sources.length;
  return card(
    'What changed',
    tag(change),
    el('p', {}, `${MEANINGS[change]} clustering ${since}.`),
    from.length > 0 &&
      note('Its accounts were then in ', sources, more > 0 && ` and ${count(more)} more`, '.'),
  );
}

function candidatesInside(view, { cluster }, page) {
  const { total, candidates } = page;
  const list = { cluster, dismissed: view.atBank ? 'show' : null };
  const rows = candidates.map((row, at) => ({ ...row, from: { ...list, at } }));
  const dismissals = candidates.some((row) => row.dismissed) ? [dismissedColumn] : [];
  const all =
    total > candidates.length &&
    link(hrefIn(view, 'candidates', list), `All ${count(total)}`);
  return card(
    'Ring candidates here',
    all,
    total === 0
      ? empty('No ring candidate has most of its accounts here.')
      : table([...Object.values(candidateColumns(view, page)), ...dismissals], rows),
  );
}
