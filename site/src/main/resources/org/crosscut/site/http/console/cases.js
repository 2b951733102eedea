/** @fileoverview A bank's pinned cases, and the page of one, which needs no clustering. */

import { groupHref, href, isRingId, pathOfId } from './address.js';
import { get, getExactly, post } from './api.js';
import { bankMix } from './bars.js';
import { groupFigures } from './columns.js';
import { behindCaution, decisionsCard, markWatched, stateLine, undoing } from './decisions.js';
import { el } from './dom.js';
import { ringEvidence } from './evidence.js';
import { flowBody } from './flows.js';
import { count, moment } from './format.js';
import { groupBody } from './groups.js';
import { noteList, signed } from './notes.js';
import { card, columns, downloadButton, empty, figures, heading, link } from './parts.js';
import { shapeName } from './picture.js';
import { askingButton } from './question.js';
import { PAGE_ROWS, pagedTable } from './table.js';

function shapeOf({ id, listing }) {
  if (groupHref(id)) return 'group';
  return listing.shape ? shapeName(listing.shape) : 'ring candidate';
}

export async function casesPage(view) {
  const query = { offset: view.address.query.offset ?? 0, limit: PAGE_ROWS };
  const page = await get('cases', query);
  const { cases, total, limit } = page;
  const shown = [
    { title: 'Case', cell: ({ name }) => link(href(`cases/${name}`), name) },
    { title: 'Shape', cell: shapeOf },
    { title: 'Accounts', numeric: true, cell: ({ listing }) => count(listing.accounts) },
    { title: 'Banks', numeric: true, cell: ({ listing }) => listing.banks && count(listing.banks) },
    { title: 'Note', cell: ({ pinned }) => signed(pinned) },
  ];
  return [
    heading(
      'Cases',
      `Leads that were pinned at ${view.site}, which keeps up to ${count(limit)}. `,
      'Each has its evidence until it is unpinned.',
    ),
    behindCaution(page),
    el(
      'div',
      { class: 'card' },
      total === 0
        ? empty('Nothing is pinned. Open a flow, a ring candidate or a group, and press “Pin as a case”.')
        : pagedTable(view, shown, cases, total, query),
    ),
  ];
}

export async function casePage(view) {
  const path = `cases/${encodeURIComponent(view.address.item.replace('%40', '@'))}`;
  const whole = await getExactly(path);
  const { name, id, clustering, requested_at, banks, notes, listing, evidence, watched = [], etag } = whole;
  const asGroup = groupHref(id);
  for (const { account } of evidence.nodes ?? (asGroup ? evidence.totals : [])) markWatched(account, watched.includes(account));
  const then = { ...view, manifest: { id: clustering, cuts: Object.fromEntries(banks.map((bank) => [bank, {}])) } };
  const download = (what, file, query = {}) =>
    downloadButton(`Download ${what}`, file, { case: name, ...query }, `${name}-${view.site}-${what}.csv`);
  const save = (what) => download(what, `case-${what}.csv`, what === 'members' ? { departed: true } : {});
  const unpin = askingButton({
    label: 'Unpin',
    title: `Unpin ${name}`,
    about: name,
    ...undoing(view, `Its evidence is deleted. It can be pinned again only while clustering ${clustering} is kept.`),
    etag,
    submit: (body, seen) => post(`${path}/unpin`, body, seen),
    giveWay: view.refresh,
    then: () => location.replace(href('cases')),
  });
  return [
    heading(
      `Case ${name}`,
      `As it stood ${listing.rank ? `at rank ${count(listing.rank)} ` : ''}in clustering ${clustering}, of ${moment(requested_at)}. `,
      asGroup ? 'For its group today, look one of its accounts up.' : link(href(pathOfId(id)), `Open ${id} in the newest clustering`),
    ),
    behindCaution(whole),
    decisionsCard(stateLine(el('strong', {}, 'It is pinned.')), [download('summary', 'cases.csv'), unpin], noteList(notes, { id })),
    isRingId(id)
      ? [
          figures(...groupFigures(listing)),
          columns(card('Why it was listed', null, el('p', {}, listing.reason)), bankMix(then, listing)),
          ringEvidence(then, listing, evidence, save),
        ]
      : (asGroup ? groupBody : flowBody)(then, listing, evidence, save),
  ];
}
