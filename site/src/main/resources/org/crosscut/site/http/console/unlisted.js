/** @fileoverview The rings that a clustering remembers and does not list, and the page of one. */

import { href, hrefIn } from './address.js';
import { get } from './api.js';
import { bankMix } from './bars.js';
import { pastDecisions } from './decisions.js';
import { el } from './dom.js';
import { count, plural } from './format.js';
import { bankFilter } from './leads.js';
import { card, empty, heading, link, linkIfKept, note } from './parts.js';
import { PAGE_ROWS, pagedTable } from './table.js';

/** Null if the clustering lists the ring, or does not know it. */
export async function findUnlisted(view, id) {
  return (await get(`${view.base}/unlisted`, { ring: id })).rings[0] ?? null;
}

function lastListing({ id, last_clustering: last, last_rank: rank }, kept) {
  return linkIfKept(kept, last, `candidates/${id}`, `rank ${rank} in clustering ${last}`);
}

export async function unlistedPage(view) {
  const { bank, offset = 0 } = view.address.query;
  const query = { offset, limit: PAGE_ROWS };
  const [page, { clusterings }] = await Promise.all([
    get(`${view.base}/unlisted`, { ...query, bank }),
    get('clusterings'),
  ]);
  const ring = (id) => link(hrefIn(view, `candidates/${id}`), id);
  const columns = [
    { title: 'Id', cell: (row) => ring(row.id) },
    { title: 'Last listed at', cell: (row) => lastListing(row, clusterings) },
    { title: 'Accounts', numeric: true, cell: (row) => count(row.accounts) },
    { title: 'Banks', numeric: true, cell: (row) => count(row.banks) },
    { title: 'Merged into', cell: (row) => row.merged_into && ring(row.merged_into) },
  ];
  return [
    heading(
      'No longer listed',
      `Rings of earlier rounds that clustering ${page.clustering} does not list. `,
      'One that is listed again has its old id.',
    ),
    el('div', { class: 'filters' }, bankFilter(view)),
    el(
      'div',
      { class: 'card' },
      page.total === 0
        ? empty('No such ring has dropped out.')
        : pagedTable(view, columns, page.rings, page.total, query),
    ),
  ];
}

export async function unlistedRingPage(view, ring, kept) {
  return [
    heading(
      `${ring.id} is not listed`,
      `Clustering ${view.manifest.id} does not have it among its candidates. `,
      link(hrefIn(view, 'unlisted'), 'See all that have dropped out.'),
    ),
    await pastDecisions(view, ring.id),
    card(
      'Last listed',
      null,
      el('p', {}, 'It had ', lastListing(ring, kept), `, with ${plural(ring.accounts, 'account')}.`),
      ring.merged_into &&
        el(
          'p',
          {},
          'It then merged into ',
          link(hrefIn(view, `candidates/${ring.merged_into}`), ring.merged_into),
          ', which is not listed either.',
        ),
      note('If it is listed again, it has the same id, and ', link(href(view.sameInNewer), 'this address'), ' leads to it.'),
    ),
    bankMix(view, ring),
  ];
}

/** Stands over the heir's page, for a reader who asked for a ring that has merged into it. */
export function mergeNotice(id, ring, heir, kept) {
  return el(
    'p',
    { class: 'caution' },
    `${id} has merged into ${heir.id}, which this page shows. `,
    ring?.merged_into && [
      `${id} last had `,
      lastListing(ring, kept),
      `. Of its ${plural(ring.accounts, 'account')}, `,
      `${count(ring.left)} ${ring.left === 1 ? 'is' : 'are'} not in ${heir.id}.`,
    ],
  );
}
