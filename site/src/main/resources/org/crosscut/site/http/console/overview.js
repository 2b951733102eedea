/** @fileoverview The first page: what was found, what changed, and what the round rests on. */

import { hrefIn } from './address.js';
import { get } from './api.js';
import { bankColour, bankLegend, bankName, bar, bars } from './bars.js';
import { candidateColumns, clusterName, flowColumns, unitOf } from './columns.js';
import { el } from './dom.js';
import { amount, bytes, compact, count, percent, plural, ratio, roundedSum, seconds } from './format.js';
import { freshness, stalledFeeds } from './freshness.js';
import { card, columns, empty, figures, heading, link, note } from './parts.js';
import { scatter } from './scatter.js';
import { table } from './table.js';

const LISTED_CANDIDATES = 6;
const PLOTTED_CANDIDATES = 50;
const PLOTTED_CLUSTERS = 4000;
const CHANGES = ['new', 'grown', 'shrunk', 'split', 'merged', 'steady'];

export async function overviewPage(view) {
  const { manifest } = view;
  const largest = { kind: 'cluster', sort: 'accounts', order: 'desc', limit: PLOTTED_CLUSTERS };
  const [summary, { clusters }, rings, flows] = await Promise.all([
    get(`${view.base}/summary`),
    get(`${view.base}/clusters`, largest),
    get(`${view.base}/candidates`, { limit: PLOTTED_CANDIDATES }),
    get(`${view.base}/flows`, { limit: LISTED_CANDIDATES }),
  ]);
  return [
    heading(
      `Clustering ${manifest.id}`,
      freshness(view),
      `Weighted by ${manifest.weights === 'log' ? 'log of amount' : manifest.weights}.`,
    ),
    await stalledFeeds(view, summary.since),
    headline(manifest, summary),
    manifest.solver && soundness(manifest),
    flows.total > 0 && topFlows(view, flows, summary),
    columns(topCandidates(view, rings, summary), plot(view, clusters, rings.candidates)),
    changes(view, summary),
    columns(cuts(view), traffic(view)),
    stages(manifest),
  ];
}

function headline(manifest, summary) {
  const banks = Object.values(manifest.cuts);
  const transfers = banks.reduce((sum, cut) => sum + cut.transfers, 0);
  const used = manifest.bytes.total / manifest.bytes.bound;
  return figures(
    ['Ring candidates', count(summary.candidates), 'small groups across banks'],
    ['Accounts', count(manifest.vertices), `at ${plural(banks.length, 'bank')}`],
    ['Transfers', count(transfers), 'in the snapshot'],
    ['Clusters', count(summary.clusters.count), `and ${plural(summary.islands.count, 'island')}`],
    ['Sent between sites', bytes(manifest.bytes.total), `${percent(used)} of the bound`],
  );
}

function soundness({ k, solver }) {
  if (solver.warning) {
    return el('p', { class: 'caution' }, solver.warning);
  }
  const weak = solver.weak_clusters;
  return el(
    'p',
    { class: weak > 0 ? 'caution' : 'note' },
    weak === 0
      ? 'No cluster is weak. '
      : `${count(weak)} of ${plural(k, 'cluster')} ${weak === 1 ? 'is' : 'are'} weak: ` +
          'no better than a cut through random payments. ',
    solver.sketched
      ? 'The first draft was doubtful, so the spectral sketch ran.'
      : 'The spectral sketch did not run.',
  );
}

function topFlows(view, { flows, total }, { since }) {
  const shown = Object.values(flowColumns(view, since));
  return card('Top flows', link(hrefIn(view, 'flows'), `All ${plural(total, 'flow')}`), table(shown, flows));
}

function topCandidates(view, page, summary) {
  const { candidates } = page;
  const title = 'Top ring candidates';
  if (candidates.length === 0) {
    return card(
      title,
      null,
      summary.candidates > 0
        ? empty('All have been dismissed.')
        : empty(`No small group that spans banks keeps its ${unitOf(view)} among itself.`),
    );
  }
  const { rank, id, change, accounts, mix } = candidateColumns(view, page);
  const score = { title: 'Score', numeric: true, cell: (row) => compact(row.score) };
  const news = summary.candidates - (summary.candidate_changes.steady ?? 0);
  const toNews = hrefIn(view, 'candidates', { change: 'new_or_changed' });
  return card(
    title,
    el(
      'span',
      {},
      change && news > 0 && [link(toNews, `${count(news)} new or changed`), ' · '],
      link(hrefIn(view, 'candidates'), `All ${count(page.total)}`),
    ),
    table(
      [rank, id, change, accounts, mix, score].filter(Boolean),
      candidates.slice(0, LISTED_CANDIDATES),
    ),
    bankLegend(view),
  );
}

function plot(view, clusters, candidates) {
  const point = (row, kind, name, path) => ({ ...row, kind, name, target: hrefIn(view, path) });
  const points = [
    ...clusters.map((row) =>
      point(row, 'cluster', clusterName(view, row.cluster), `clusters/${row.cluster}`),
    ),
    ...candidates.map((row) =>
      point(row, 'candidate', `Candidate ${row.rank}`, `candidates/${row.rank}`),
    ),
  ];
  const key = (kind, text) =>
    el('span', { class: 'bank', style: { '--colour': `var(--${kind})` } }, text);
  const which =
    clusters.length < view.manifest.k ? `${count(clusters.length)} largest clusters` : 'clusters';
  return card(
    'Size against conductance',
    el(
      'span',
      { class: 'legend' },
      key('accent', which),
      candidates.length > 0 && key('warm', `top ${plural(candidates.length, 'candidate')}`),
    ),
    scatter(points),
  );
}

function changes(view, summary) {
  if (summary.since === undefined) {
    return card(
      'What changed',
      null,
      note('There is no earlier clustering to compare this one with.'),
    );
  }
  const tile = (change) => {
    const islands = summary.islands.changes[change];
    const clusters = summary.clusters.changes[change];
    return el(
      'a',
      { href: clusters + islands > 0 && hrefIn(view, 'clusters', { change }) },
      el('strong', {}, count(clusters)),
      ` ${change} `,
      islands > 0 && el('span', { class: 'note' }, `+ ${plural(islands, 'island')}`),
    );
  };
  return card(
    'What changed',
    note(`clusters, since clustering ${summary.since}`),
    el('div', { class: 'changes' }, CHANGES.map(tile)),
  );
}

function cuts(view) {
  const { manifest } = view;
  const rows = Object.entries(manifest.cuts).map(([bank, cut]) => ({ bank, ...cut }));
  const numeric = (title, help, cell) => ({ title, help, cell, numeric: true });
  const positions = (row) =>
    (row.window_start === undefined ? '' : `${count(row.window_start)}–`) + count(row.position);
  return card(
    'Cuts',
    note('where each bank’s log was cut'),
    table(
      [
        { title: 'Bank', cell: (row) => bankName(view, row.bank) },
        numeric('Position', 'Transfers up to here in its log are in the graph', positions),
        numeric('Transfers', 'Those that its own accounts paid', (row) => count(row.transfers)),
        numeric('Amount', 'Their sum, rounded', (row) => roundedSum(row.amount)),
        numeric('Error', `Measured on its sparsifier; at most ${manifest.epsilon}`, (row) =>
          ratio(manifest.errors[row.bank].measured),
        ),
      ],
      rows,
    ),
  );
}

function traffic(view) {
  const { total, bound, sent_by: sentBy } = view.manifest.bytes;
  return card(
    'Bytes against the bound',
    note(`${amount(total / view.manifest.vertices)} bytes an account`),
    el(
      'div',
      { class: 'budget' },
      el('p', {}, el('strong', {}, bytes(total)), ` of the ${bytes(bound)} allowed`),
      bar(total / bound),
    ),
    bars(
      Object.entries(sentBy).map(([site, sent]) => ({
        label: `from ${site}`,
        value: sent,
        text: bytes(sent),
        colour: Object.hasOwn(view.manifest.cuts, site) ? bankColour(view, site) : 'var(--muted)',
      })),
    ),
  );
}

function stages(manifest) {
  const { method, k, epsilon, seed, attempts } = manifest;
  const rows = Object.entries(manifest.seconds.stages);
  return el(
    'details',
    { class: 'card' },
    el('summary', {}, `The round took ${seconds(manifest.seconds.total)}`),
    note(
      `Method ${method}, k = ${count(k)}, ε = ${epsilon}, seed ${seed}, ${plural(attempts, 'attempt')}.`,
    ),
    bars(rows.map(([label, value]) => ({ label, value, text: seconds(value) }))),
  );
}
