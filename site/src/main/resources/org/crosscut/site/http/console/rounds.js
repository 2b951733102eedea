/** @fileoverview The hub's rounds: how the latest ended, and a form to ask for one. */

import { currentAddress, href } from './address.js';
import { get, post } from './api.js';
import { el } from './dom.js';
import { count, moment, seconds } from './format.js';
import { card, empty, heading, link, note, oneFieldForm, tag } from './parts.js';
import { runningCard, updateRunning } from './running.js';
import { table } from './table.js';

const LISTED = 50;

/** The newest round on the page, and its state. */
let shown = '';

function duration(round) {
  const millis = Date.parse(round.ended_at) - Date.parse(round.requested_at);
  const attributes = { href: href(`rounds/${round.id}`), title: 'Where the time went' };
  return round.ended_at && el('a', attributes, seconds(millis / 1000));
}

function outcome(view, round, kept) {
  if (round.state === 'published') {
    const name = `Clustering ${round.id}`;
    if (kept.length > 0 && kept.every(({ id }) => id > round.id)) return `${name}, no longer kept`;
    return view.roles.includes('analysis') ? link(href('', { in: round.id }), name) : name;
  }
  return round.reason && el('span', { class: 'wrap' }, round.reason);
}

function stateOf([newest]) {
  return `${newest?.id} ${newest?.state}`;
}

/** Asks for the list itself, since a round can begin and be refused between two looks at the status. */
export async function roundsHaveChanged() {
  if (currentAddress().item) return false;
  const { rounds } = await get('rounds', { limit: 1 });
  updateRunning(rounds[0]);
  return stateOf(rounds) !== shown;
}

export async function roundsPage(view) {
  const { total, rounds } = await get('rounds', { limit: LISTED });
  const { clusterings } = await get('clusterings');
  shown = stateOf(rounds);
  const history = table(
    [
      { title: 'Round', cell: (round) => String(round.id) },
      { title: 'State', cell: (round) => tag(round.state) },
      { title: 'Asked for', cell: (round) => round.requested_at && moment(round.requested_at) },
      { title: 'By', cell: (round) => round.requested_by },
      { title: 'Took', numeric: true, cell: duration },
      { title: 'Result', cell: (round) => outcome(view, round, clusterings) },
    ],
    rounds,
  );
  return [
    heading('Rounds', 'A round publishes a whole clustering, or is refused and changes nothing.'),
    view.roles.includes('admin') && requestForm(view),
    rounds[0]?.state === 'running' && runningCard(view, rounds[0]),
    card(
      'History',
      total > rounds.length && note(`the latest ${LISTED} of ${count(total)}`),
      total === 0 ? empty('No round has been asked for yet.') : history,
    ),
  ];
}

/**
 * Keeps the last round's settings, so that the next clustering can be compared with it. The weights
 * are left to the hub's policy, which may have changed since.
 */
function requestForm(view) {
  const { k, epsilon, seed, method, group_size: groupSize } = view.manifest ?? {};
  const hadGroups = groupSize > 1;
  const ask = async (text) => {
    await post('rounds', { k: Number(text), epsilon, seed, method });
    await view.refresh();
  };
  // A second press joins the first. That may be over, and the form drawn anew, within a double click.
  const once = (event) => event.detail > 1 && event.target.closest('button') && event.preventDefault();
  let asking = null;
  const submit = (text) => (asking ??= ask(text).finally(() => (asking = null)));
  return el(
    'div',
    { class: 'card', on: { click: once } },
    hadGroups &&
      el(
        'p',
        { class: 'caution' },
        `Clustering ${view.manifest.id} was made with groups, which have been removed. `,
        'Without them the hub sees a sample of real pairs, so the banks should accept that first.',
      ),
    oneFieldForm({
      label: 'Number of clusters',
      input: { type: 'number', min: 1, value: k },
      button: hadGroups ? 'Run a round without groups' : 'Run a round',
      submit,
    }),
    view.manifest &&
      note(
        `Its method, ε and seed are those of clustering ${view.manifest.id}. `,
        'Its weights are those of the hub’s policy.',
      ),
  );
}
