/** @fileoverview The clusterings that this site keeps. */

import { href } from './address.js';
import { get } from './api.js';
import { el } from './dom.js';
import { count, day, moment } from './format.js';
import { heading, link } from './parts.js';
import { table } from './table.js';

export async function clusteringsPage(view) {
  const { clusterings } = await get('clusterings');
  const name = ({ id }) =>
    view.roles.includes('analysis')
      ? link(href('', { in: id }), `Clustering ${id}`)
      : `Clustering ${id}`;
  const booked = { title: `Booked at ${view.site} up to`, cell: (row) => row.newest_day && day(row.newest_day) };
  return [
    heading(
      'Kept clusterings',
      'Each new one displaces the oldest, so download what a case needs while it is here.',
    ),
    el(
      'div',
      { class: 'card' },
      table(
        [
          { title: 'Id', cell: name },
          { title: 'Asked for', cell: (row) => moment(row.requested_at) },
          ...(clusterings.some((row) => row.newest_day) ? [booked] : []),
          { title: 'Accounts', numeric: true, cell: (row) => count(row.vertices) },
          { title: 'Clusters', numeric: true, cell: (row) => count(row.k) },
          { title: 'Method', cell: (row) => row.method },
          { title: 'Weighted by', cell: (row) => row.weights },
        ],
        clusterings,
      ),
    ),
  ];
}
