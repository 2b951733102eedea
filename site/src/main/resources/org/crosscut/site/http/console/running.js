/** @fileoverview The round that is running: each site's stage, who is waited for, and a way out. */

import { post } from './api.js';
import { el, fill } from './dom.js';
import { seconds } from './format.js';
import { actionButton, card, note, tag } from './parts.js';
import { fitTables, table } from './table.js';

let body = null;

function standing(round, name) {
  const silent = round.sites[name].silent_seconds;
  if (silent) return el('span', { class: 'problem' }, `Silent for ${seconds(silent)}`);
  return round.waiting_for.includes(name) ? tag('waited for') : '';
}

function sites(round) {
  if (!round.sites) return note(`The hub is at “${round.stage}”, and cannot tell of the banks now.`);
  return table(
    [
      { title: 'Site', cell: (name) => name },
      { title: 'Stage', cell: (name) => round.sites[name].stage },
      { title: 'In it for', numeric: true, cell: (name) => seconds(round.sites[name].seconds) },
      { title: 'Holds the round up', cell: (name) => standing(round, name) },
    ],
    Object.keys(round.sites),
  );
}

/** The button asks first, since the work that is lost may be hours'. */
function cancelButton(view, round) {
  const box = el('span', { class: 'filters' });
  const cancel = async () => {
    await post(`rounds/${round.id}/cancel`, {});
    await view.refresh();
  };
  const offer = () => fill(box, el('button', { class: 'quiet', on: { click: ask } }, 'Cancel the round'));
  const ask = ({ detail }) => {
    if (detail > 1) return;
    const keep = ({ detail: clicks }) => clicks < 2 && offer().firstChild.focus();
    fill(
      box,
      note('Its work is lost, and the last clustering is marked stale.'),
      actionButton(`Cancel round ${round.id}`, cancel, { class: 'quiet' }),
      el('button', { class: 'quiet', on: { click: keep } }, 'Keep it running'),
    ).lastChild.focus();
  };
  return offer();
}

export function runningCard(view, round) {
  body = el('div', {}, sites(round));
  return card(
    `Round ${round.id} is running`,
    view.roles.includes('admin') && cancelButton(view, round),
    body,
  );
}

/** Redraws the sites alone, so that the focus and what was typed stay. */
export function updateRunning(round) {
  if (!body?.isConnected || round?.state !== 'running') return;
  fill(body, sites(round));
  fitTables();
}
