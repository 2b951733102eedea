/** @fileoverview The ranked ring candidates, and the page of one with this bank's part of it. */

import { hrefIn, hrefWith } from './address.js';
import { get } from './api.js';
import { bankColour, bankLegend, bankMix } from './bars.js';
import { candidateColumns, clusterLink, clusterName, groupFigures } from './columns.js';
import { el } from './dom.js';
import { count, percent, plural, weight } from './format.js';
import { accountId, card, choices, columns, empty, figures, heading, link, note } from './parts.js';
import { ringDrawing } from './ring.js';
import { pagedTable, pageQuery, table } from './table.js';

export async function candidatesPage(view) {
  const { bank, cluster } = view.address.query;
  const query = pageQuery(view, { sort: 'rank', order: 'asc' });
  const page = await get(`${view.base}/candidates`, { ...query, bank, cluster });
  return [
    heading(
      'Ring candidates',
      'Small groups that span banks and keep their money among themselves. ',
      'A rank is a reason to look, not a finding.',
    ),
    el(
      'div',
      { class: 'filters' },
      view.atBank &&
        choices('Bank', [
          ['All banks', hrefWith(view, { bank: null }), bank === undefined],
          [
            `With accounts at ${view.site}`,
            hrefWith(view, { bank: view.site }),
            bank === view.site,
          ],
        ]),
      cluster !== undefined &&
        choices('Cluster', [
          ['Anywhere', hrefWith(view, { cluster: null }), false],
          [clusterName(view, cluster), hrefWith(view, {}), true],
        ]),
    ),
    el(
      'div',
      { class: 'card' },
      page.total === 0
        ? empty('This clustering has no such candidate.')
        : [
            bankLegend(view),
            pagedTable(
              view,
              Object.values(candidateColumns(view)),
              page.candidates,
              page.total,
              query,
            ),
          ],
    ),
  ];
}

export async function candidatePage(view) {
  const [candidate, summary] = await Promise.all([
    get(`${view.base}/candidates/${encodeURIComponent(view.address.item)}`),
    get(`${view.base}/summary`),
  ]);
  const { rank } = candidate;
  const step = (label, to) =>
    to >= 1 &&
    to <= summary.candidates &&
    el('a', { href: hrefIn(view, `candidates/${to}`), 'data-focus': label }, label);
  return [
    el(
      'nav',
      { class: 'pager beside', 'aria-label': 'Ranks' },
      step('Previous', rank - 1),
      step('Next', rank + 1),
    ),
    heading(
      `Candidate ${rank}`,
      `Of ${count(summary.candidates)} in clustering ${candidate.clustering}.`,
    ),
    figures(...groupFigures(candidate), [
      'Cross-bank',
      percent(candidate.cross_bank_share),
      'of the money inside it',
    ]),
    columns(reason(view, candidate), bankMix(view, candidate)),
    await localPart(view, candidate),
  ];
}

function reason(view, candidate) {
  const place = clusterLink(view, candidate.cluster);
  return card(
    'Why it ranks here',
    null,
    el('p', {}, candidate.reason),
    candidate.found_as === 'hidden'
      ? note('It is hidden inside ', place, ', so the labels alone would not show it.')
      : note('It is all, or nearly all, of ', place, '.'),
  );
}

async function localPart(view, candidate) {
  if (!view.atBank) {
    return card(
      'Members',
      null,
      empty('The hub knows no accounts. Each bank’s console shows its own members.'),
    );
  }
  // Reading members is audited, so it is not asked for when the answer is known to be empty.
  if (!Object.hasOwn(candidate.accounts_by_bank, view.site)) {
    const ours = link(hrefIn(view, 'candidates', { bank: view.site }), 'See those that have one.');
    return card('Members', null, empty(`It has no account at ${view.site}. `, ours));
  }
  const { accounts, pairs } = await get(`${view.base}/candidates/${candidate.rank}/members`);
  pairs.sort((a, b) => b.weight - a.weight);
  return columns(
    card(
      `Its part at ${view.site}`,
      note(`${plural(candidate.accounts - accounts.length, 'account')} elsewhere`),
      ringDrawing(accounts, pairs, bankColour(view, view.site)),
      note(
        pairs.length === 0 && 'These accounts do not pay each other directly. ',
        'Payments to and from its members at other banks are not drawn.',
      ),
    ),
    el(
      'div',
      { class: 'stack' },
      card(
        'Members',
        null,
        el(
          'ul',
          { class: 'members', tabindex: 0 },
          accounts.map((id) => el('li', {}, accountId(id))),
        ),
      ),
      pairs.length > 0 &&
        card(
          'Payments among them',
          null,
          el('div', { class: 'tall', tabindex: 0 }, pairTable(pairs)),
        ),
    ),
  );
}

function pairTable(pairs) {
  return table(
    [
      { title: 'From', cell: (pair) => accountId(pair.from) },
      { title: 'To', cell: (pair) => accountId(pair.to) },
      { title: 'Weight', numeric: true, cell: (pair) => weight(pair.weight) },
    ],
    pairs,
  );
}
