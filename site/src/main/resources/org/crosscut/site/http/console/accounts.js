/** @fileoverview A bank's account search. Ids are kept in this tab's memory and nowhere else. */

import { findInClustering } from './api.js';
import { candidateLink, clusterLink, flowLinks } from './columns.js';
import { markWatched, watchControl } from './decisions.js';
import { el, fill } from './dom.js';
import { groupOf } from './groups.js';
import { noteList } from './notes.js';
import { accountId, card, empty, heading, note, oneFieldForm } from './parts.js';
import { fitTables, table } from './table.js';

const REMEMBERED = 50;

/** Newest first: `{account, manifest, label}`, with a null label for an unknown account. */
let lookUps = [];

export function forgetLookUps() {
  lookUps = [];
}

export function accountsPage(view) {
  const results = el('div', { 'aria-live': 'polite' }, resultsOf(view));
  const submit = async (account, field) => {
    const label = await findInClustering(`${view.base}/accounts`, { account });
    if (label) markWatched(account, label.watched);
    const earlier = lookUps.filter((other) => other.account !== account).slice(0, REMEMBERED - 1);
    lookUps = [{ account, manifest: view.manifest, label }, ...earlier];
    fill(results, resultsOf(view));
    fitTables();
    field.select();
  };
  const input = { type: 'text', spellcheck: 'false', class: 'account', 'data-first': true };
  return [
    heading('Find an account', `Its flows, ring candidate, group and cluster in clustering ${view.manifest.id}.`),
    el(
      'div',
      { class: 'card' },
      oneFieldForm({ label: 'Account id', input, button: 'Look up', submit }),
      note(
        'Give the whole id. Letter case, spaces and leading zeros count, but a valid IBAN is found in ' +
          'any spelling. Every look-up is recorded in the audit log.',
      ),
    ),
    card('Results', null, results),
  ];
}

function resultsOf(view) {
  if (lookUps.length === 0) return empty('Nothing has been looked up yet.');
  const cluster = ({ account, manifest, label }) => {
    if (label !== null) return clusterLink({ manifest }, label.cluster);
    const hint = account === account.trim() ? '' : ' The id as typed begins or ends with a space.';
    return note(
      `Not in ${manifest.id === view.manifest.id ? 'this' : 'that'} clustering: unknown at ${view.site}, or without a payment that counts.${hint}`,
    );
  };
  const candidate = ({ manifest, label }) =>
    label &&
    (label.candidate === undefined
      ? note('none')
      : [candidateLink({ manifest }, label.candidate), label.ring && ` · ${label.ring}`]);
  const flows = ({ manifest, label }) =>
    label && (label.flows ? flowLinks(manifest.id, label.flows) : note('none'));
  const where = { title: 'In clustering', numeric: true, cell: (row) => String(row.manifest.id) };
  const notes = { title: 'Notes', cell: ({ label }) => noteList(label?.notes) };
  const areAllHere = lookUps.every((row) => row.manifest.id === view.manifest.id);
  return table(
    [
      { title: 'Account', cell: (row) => accountId(row.account) },
      ...(areAllHere ? [] : [where]),
      { title: 'Cluster', cell: cluster },
      { title: 'Ring candidate', cell: candidate },
      { title: 'Flows', cell: flows },
      { title: 'Group', cell: ({ manifest, label }) => label && groupOf(label, manifest) },
      ...(lookUps.some(({ label }) => label?.notes) ? [notes] : []),
      { title: 'Watchlist', cell: ({ account, label }) => watchControl(view, account, label?.etag) },
    ],
    lookUps,
  );
}
