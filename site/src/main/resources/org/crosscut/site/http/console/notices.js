/** @fileoverview The banners over every page: no contact, stale, superseded, and a running round. */

import { href } from './address.js';
import { byId, el, fill } from './dom.js';
import { moment, sentence } from './format.js';
import { link } from './parts.js';

/** The steps of a round, and the stages that hub and banks report in each. */
const STEPS = [
  ['Cut', ['cutting', 'forming a team', 'starting again']],
  ['Sparsify', ['sparsify']],
  ['Solve', ['label table', 'solve at hub']],
  ['Refine', ['labels', 'refine at banks']],
  ['Publish', ['ids and cuts', 'score', 'score at hub', 'publishing']],
];
const SPARSIFYING = 1;
const SOLVING = 2;
const REFINING = 3;

let shown = '';

function banner(kind, lead, ...text) {
  return el('div', { class: `notice ${kind}` }, el('p', {}, el('strong', {}, lead), ' ', text));
}

function whyStale(status) {
  return {
    out_of_touch: 'This node is out of touch with the rest of its site.',
    unreachable: `Cannot reach ${status.unreachable.join(', ')}.`,
    refused: `The last round was refused. ${status.refusal ? sentence(`the hub says: ${status.refusal}`) : ''}`,
    catching_up: 'This site has yet to catch up with the hub or the other banks.',
  }[status.stale_because];
}

export function stepOf({ bank, stage }) {
  // The hub refines its own solution while solving; a bank refines afterwards.
  if (stage === 'refine' && bank) return REFINING;
  const step = STEPS.findIndex(([, stages]) => stages.includes(stage));
  if (step >= 0) return step;
  // All other stages are of a site's own work.
  return bank ? SPARSIFYING : SOLVING;
}

function progress(status) {
  const current = stepOf(status);
  return el(
    'div',
    { class: 'notice running' },
    el('p', {}, el('strong', {}, 'A round is running:'), ` ${status.stage}`),
    el(
      'ol',
      { class: 'steps' },
      STEPS.map(([name], step) =>
        el(
          'li',
          { class: step < current && 'done', 'aria-current': step === current && 'step' },
          name,
        ),
      ),
    ),
  );
}

/** The same list with the same filters, or the same ring, in another clustering. */
function sameIn(clustering, { address, sameInNewer }) {
  if (address.item) return href(sameInNewer ?? address.page, { in: clustering });
  return href(address.page, { ...address.query, offset: null, in: clustering });
}

function banners(status, view) {
  const manifest = view?.manifest ?? null;
  const superseded = manifest !== null && status.latest > manifest.id;
  return [
    !status.bank &&
      status.hub !== status.site &&
      banner('old', 'This hub stands by.', `Rounds are run at ${status.hub}.`),
    status.taking_over &&
      banner('old', 'This hub is taking over.', 'It runs rounds once every bank has heard of that.'),
    status.stale &&
      manifest !== null &&
      banner(
        'stale',
        'Stale.',
        whyStale(status),
        ` Clustering ${manifest.id} is complete, but has nothing that was saved after ${moment(manifest.requested_at)}.`,
      ),
    superseded &&
      banner(
        'old',
        `This is clustering ${manifest.id}.`,
        link(sameIn(status.latest, view), `Clustering ${status.latest} is newer.`),
      ),
    status.stage !== '' && progress(status),
  ];
}

/** The status is null if the node did not answer, and the view if no clustering is shown. */
export function showNotices(status, view) {
  const next = el(
    'div',
    {},
    status === null
      ? banner('stale', 'This node does not answer.', 'The page may be out of date. Trying again…')
      : banners(status, view),
  );
  // Redrawing the same words would drop the focus, and a screen reader would repeat them.
  if (next.innerHTML !== shown) fill(byId('notices'), next);
  shown = next.innerHTML;
}

export function clearNotices() {
  fill(byId('notices'));
  shown = '';
}
