/** @fileoverview The ranked ring candidates, and the page of one. */

import { href, hrefIn, isRingId } from './address.js';
import { get } from './api.js';
import { bankLegend, bankMix } from './bars.js';
import { candidateColumns, clusterLink, clusterName, groupFigures, unitOf } from './columns.js';
import { decisions, dismissedColumn } from './decisions.js';
import { el } from './dom.js';
import { evidence } from './evidence.js';
import { amount, count, moment, percent, roundedSum } from './format.js';
import { bankFilter, changeFilter, dismissedFilter, idForm, movesSince, neighbours } from './leads.js';
import { card, columns, empty, figures, filter, heading, link, linkIfKept, note, tag } from './parts.js';
import { pagedTable, pageQuery } from './table.js';
import { findUnlisted, mergeNotice, unlistedRingPage } from './unlisted.js';

/** The list's filters and order. A candidate's address has them too, and its place as `at`. */
function listOf(view) {
  const { bank, cluster, change, dismissed, sort, order } = view.address.query;
  return { bank, cluster, change, dismissed, sort, order };
}

export async function candidatesPage(view) {
  const list = listOf(view);
  const query = pageQuery(view, { sort: 'rank', order: 'asc' });
  const [page, unlisted] = await Promise.all([
    get(`${view.base}/candidates`, { ...list, ...query }),
    get(`${view.base}/unlisted`, { bank: list.bank, limit: 1 }),
  ]);
  const rows = page.candidates.map((row, i) => ({
    ...row,
    from: { ...list, at: Number(query.offset) + i },
  }));
  const shown = [...Object.values(candidateColumns(view, page)), ...(list.dismissed ? [dismissedColumn] : [])];
  const compared = page.since !== undefined && rows.every((row) => row.id !== undefined);
  return [
    heading(
      'Ring candidates',
      `Small groups that span banks and keep their ${unitOf(view)} among themselves. `,
      'A rank is a reason to look, not a finding. ',
      unlisted.total > 0 &&
        link(hrefIn(view, 'unlisted', { bank: list.bank }), `${count(unlisted.total)} no longer listed`),
    ),
    filters(view, compared && page.since),
    el(
      'div',
      { class: 'card' },
      page.total === 0
        ? empty('This clustering has no such candidate.')
        : [
            bankLegend(view),
            pagedTable(view, shown, rows, page.total, query),
          ],
    ),
  ];
}

function filters(view, since) {
  return el(
    'div',
    { class: 'filters' },
    bankFilter(view),
    changeFilter(view, since && `New or changed since clustering ${since}`),
    dismissedFilter(view),
    filter(view, 'cluster', [['Anywhere']], (cluster) => clusterName(view, cluster)),
    idForm(view, 'ring', 'R12-7'),
  );
}

export async function candidatePage(view) {
  const { item } = view.address;
  const asked = isRingId(item) ? item.toUpperCase() : null;
  const [summary, { clusterings }, unlisted] = await Promise.all([
    get(`${view.base}/summary`),
    get('clusterings'),
    asked && findUnlisted(view, asked),
  ]);
  view.sameInNewer = asked && `candidates/${asked}`;
  const leadsOn = unlisted?.merged_into && !(await findUnlisted(view, unlisted.merged_into));
  if (unlisted && !leadsOn) return unlistedRingPage(view, unlisted, clusterings);
  const candidate = await get(`${view.base}/candidates/${encodeURIComponent(item)}`);
  const lasting = candidate.id && `candidates/${candidate.id}`;
  view.sameInNewer ??= lasting;
  const mergedId = asked === candidate.id ? null : asked;
  const [pager, own] = await Promise.all([
    neighbours(view, 'candidates', listOf(view), candidate),
    evidence(view, candidate, mergedId),
  ]);
  const nonMembers = ['Non-members', roundedSum(candidate.non_members), 'paid and received'];
  return [
    pager,
    heading(
      `Candidate ${candidate.rank}`,
      `Of ${count(summary.candidates)} in clustering ${candidate.clustering}. `,
      candidate.id && ['Its lasting id is ', link(href(lasting), candidate.id), '.'],
    ),
    mergedId && mergeNotice(mergedId, unlisted, candidate, clusterings),
    decisions(view, 'candidates', candidate),
    figures(
      ['Score', amount(candidate.score), 'what it is ranked by'],
      ...groupFigures(candidate),
      ['Cross-bank', percent(candidate.cross_bank_share), `of the ${unitOf(view)} inside it`],
      ...(candidate.non_members > 0 ? [nonMembers] : []),
    ),
    columns(reason(view, candidate, clusterings), bankMix(view, candidate)),
    own,
  ];
}

function reason(view, candidate, kept) {
  const place = clusterLink(view, candidate.cluster);
  const ring = (id, i = 0) => [i > 0 && ', ', link(hrefIn(view, `candidates/${id}`), id)];

  return card(
    'Why it ranks here',
    candidate.since !== undefined && candidate.change && tag(candidate.change),
    el('p', {}, candidate.reason),
    candidate.id && el('p', {}, past(candidate, kept)),
    candidate.split_from && el('p', {}, 'It split off from ', ring(candidate.split_from), '.'),
    candidate.split_into && el('p', {}, 'It has split. Other parts are now ', candidate.split_into.map(ring), '.'),
    candidate.absorbed && el('p', {}, 'Merged into it: ', candidate.absorbed.map(ring), '.'),
    candidate.found_as === 'hidden'
      ? note('It is hidden inside ', place, ', so the labels alone would not show it.')
      : note('It is all, or nearly all, of ', place, '.'),
  );
}

function past(candidate, kept) {
  const { id, change, first_clustering, first_at, earlier_rank } = candidate;
  const { earlier_clustering: earlier, split_from: origin } = candidate;
  if (change === 'new') return origin ? 'Its id is new.' : 'Its id is new: no earlier ring is known to match it.';
  return [
    `${id} was first listed in clustering ${first_clustering}`,
    first_at && `, of ${moment(first_at)}`,
    change === 'returned' ? `. It was not listed after clustering ${earlier}, where` : `. In clustering ${earlier}`,
    ' it had ',
    linkIfKept(kept, earlier, `candidates/${earlier_rank}`, `rank ${earlier_rank}`),
    movesSince(candidate),
  ];
}
