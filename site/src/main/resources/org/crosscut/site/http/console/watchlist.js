/** @fileoverview The accounts that a bank watches, with their flows in the newest clustering. */

import { href } from './address.js';
import { get, post, queryOf } from './api.js';
import { flowLinks } from './columns.js';
import { forgetWatched, markWatched, undoing } from './decisions.js';
import { count } from './format.js';
import { groupButton } from './groups.js';
import { noteList } from './notes.js';
import { accountId, card, empty, heading, link, note } from './parts.js';
import { askingButton } from './question.js';
import { table } from './table.js';

export async function watchlistPage(view) {
  const { accounts, limit, clustering } = await get('watchlist');
  forgetWatched();
  accounts.forEach(({ account }) => markWatched(account, true));
  const flows = (row) => {
    if (row.flows) return [flowLinks(clustering, row.flows), row.omitted && note(row.omitted)];
    if (row.unseen) return note(`none: no payment names such an account of ${view.site}`);
    const since = row.notes[row.notes.findLastIndex(({ action }) => action === 'unwatch') + 1] ?? row;
    const isNew = !(Date.parse(since.at) < Date.parse(view.manifest?.requested_at));
    return note(isNew ? 'awaits the next round' : 'none: it has no new payment with a member bank');
  };
  const remove = ({ account, etag }) =>
    askingButton({
      label: 'Remove',
      title: ['Stop watching ', accountId(account)],
      about: account,
      ...undoing(view, 'Its flows are then listed only if they score highly enough.'),
      etag,
      submit: (body, seen) => post(`watchlist/remove${queryOf({ account })}`, body, seen),
      then: view.refresh,
    });
  const shown = [
    { title: 'Account', cell: (row) => accountId(row.account) },
    { title: 'Flows', cell: flows },
    ...(view.manifest?.groups ? [{ title: 'Group', cell: (row) => groupButton(row.account) }] : []),
    { title: 'Notes', cell: (row) => noteList(row.notes) },
    { title: 'Watchlist', cell: remove },
  ];
  return [
    heading(
      'Watchlist',
      'Each round lists the flows around these accounts, however they score. To add one, ',
      link(href('accounts'), 'look it up'),
      '.',
    ),
    card(
      'Watched accounts',
      note(`${count(accounts.length)} of at most ${count(limit)}`),
      accounts.length === 0 ? empty('No account is watched.') : table(shown, accounts.reverse()),
    ),
  ];
}
