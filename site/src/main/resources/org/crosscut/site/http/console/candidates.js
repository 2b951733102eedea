/** @fileoverview The ranked ring candidates, and the page of one. */

import { href, hrefIn, hrefWith } from './address.js';
import { get } from './api.js';
import { bankLegend, bankMix } from './bars.js';
import { candidateColumns, clusterLink, clusterName, groupFigures, unitOf } from './columns.js';
import { el } from './dom.js';
import { evidence } from './evidence.js';
import { amount, count, moment, percent, plural } from './format.js';
import { card, choices, columns, empty, figures, heading, link, note, tag } from './parts.js';
import { PAGE_ROWS, pagedTable, pageQuery } from './table.js';

/** The list's filters and order. A candidate's address has them too, and its place as `at`. */
function listOf(view) {
  const { bank, cluster, change, sort, order } = view.address.query;
  return { bank, cluster, change, sort, order };
}

export async function candidatesPage(view) {
  const list = listOf(view);
  const query = pageQuery(view, { sort: 'rank', order: 'asc' });
  const page = await get(`${view.base}/candidates`, { ...list, ...query });
  const rows = page.candidates.map((row, i) => ({
    ...row,
    from: { ...list, at: Number(query.offset) + i },
  }));
  const compared = page.since !== undefined && rows.every((row) => row.id !== undefined);
  return [
    heading(
      'Ring candidates',
      `Small groups that span banks and keep their ${unitOf(view)} among themselves. `,
      'A rank is a reason to look, not a finding.',
    ),
    filters(view, list, compared && page.since),
    el(
      'div',
      { class: 'card' },
      page.total === 0
        ? empty('This clustering has no such candidate.')
        : [
            bankLegend(view),
            pagedTable(view, Object.values(candidateColumns(view, page)), rows, page.total, query),
          ],
    ),
  ];
}

function filters(view, list, since) {
  const option = (name, label, value) => [
    label,
    hrefWith(view, { [name]: value }),
    list[name] === value,
  ];
  return el(
    'div',
    { class: 'filters' },
    view.atBank &&
      choices('Bank', [
        option('bank', 'All banks', undefined),
        option('bank', `With accounts at ${view.site}`, view.site),
      ]),
    since &&
      choices('Change', [
        option('change', 'Any', undefined),
        option('change', `New or changed since clustering ${since}`, 'new_or_changed'),
        option('change', 'New', 'new'),
      ]),
    list.cluster !== undefined &&
      choices('Cluster', [
        option('cluster', 'Anywhere', undefined),
        option('cluster', clusterName(view, list.cluster), list.cluster),
      ]),
  );
}

export async function candidatePage(view) {
  const [candidate, summary] = await Promise.all([
    get(`${view.base}/candidates/${encodeURIComponent(view.address.item)}`),
    get(`${view.base}/summary`),
  ]);
  view.sameInNewer = candidate.id && `candidates/${candidate.id}`;
  const [pager, own] = await Promise.all([neighbours(view, candidate), evidence(view, candidate)]);
  return [
    pager,
    heading(
      `Candidate ${candidate.rank}`,
      `Of ${count(summary.candidates)} in clustering ${candidate.clustering}. `,
      candidate.id && ['Its lasting id is ', link(href(view.sameInNewer), candidate.id), '.'],
    ),
    figures(['Score', amount(candidate.score), 'what it is ranked by'], ...groupFigures(candidate), [
      'Cross-bank',
      percent(candidate.cross_bank_share),
      `of the ${unitOf(view)} inside it`,
    ]),
    columns(reason(view, candidate), bankMix(view, candidate)),
    own,
  ];
}

/** Previous and Next go through the list that the reader came from. */
async function neighbours(view, candidate) {
  const { at: given } = view.address.query;
  const list = given === undefined ? {} : listOf(view);
  const at = Number(given ?? candidate.rank - 1);
  const offset = Math.max(0, at - 1);
  const page = await get(`${view.base}/candidates`, { ...list, offset, limit: 3 });
  const step = (label, to) => {
    const row = page.candidates[to - offset];
    const target = row && hrefIn(view, `candidates/${row.rank}`, { ...list, at: to });
    return row && el('a', { href: target, 'data-focus': label }, label);
  };
  return el(
    'nav',
    { class: 'pager beside', 'aria-label': 'Ranks' },
    link(
      hrefIn(view, 'candidates', { ...list, offset: at - (at % PAGE_ROWS) }),
      `${count(at + 1)} of ${count(page.total)} in the list`,
    ),
    step('Previous', at - 1),
    step('Next', at + 1),
  );
}

function reason(view, candidate) {
  const place = clusterLink(view, candidate.cluster);
  return card(
    'Why it ranks here',
    candidate.since !== undefined && candidate.change && tag(candidate.change),
    el('p', {}, candidate.reason),
    candidate.id && el('p', {}, past(candidate)),
    candidate.found_as === 'hidden'
      ? note('It is hidden inside ', place, ', so the labels alone would not show it.')
      : note('It is all, or nearly all, of ', place, '.'),
  );
}

function past({ change, since, first_clustering, first_at, earlier_rank, joined, left }) {
  if (change === 'new') return 'Its id is new: no candidate of the round before is known to match it.';
  return [
    `It was first listed in clustering ${first_clustering}`,
    first_at && `, of ${moment(first_at)}`,
    `. In clustering ${since} it had `,
    link(href(`candidates/${earlier_rank}`, { in: since }), `rank ${earlier_rank}`),
    change === 'steady'
      ? ' and the same members.'
      : `. Since then ${plural(joined, 'account')} joined and ${count(left)} left, at all banks.`,
  ];
}
