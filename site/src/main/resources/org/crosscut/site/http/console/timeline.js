/** @fileoverview Where an ended round's time went: each site's stages, its cores, and the limit. */

import { href } from './address.js';
import { get } from './api.js';
import { el } from './dom.js';
import { bytes, count, percent, seconds, sentence } from './format.js';
import { card, figures, heading, link, note } from './parts.js';
import { table } from './table.js';

const USES = [
  ['computing', 'Computing'],
  ['node', 'The nodes’ own work'],
  ['sending', 'Sending'],
  ['disk', 'Disk'],
  ['other_programs', 'Other programs'],
  ['few_threads', 'Too few threads'],
  ['own_site', 'Waiting for the site'],
  ['other_sites', 'Waiting for other sites'],
  ['no_work', 'No work'],
  ['stopped', 'Stopped'],
];

const GOLDEN_ANGLE_DEGREES = 137.5;
const MOST_TICKS = 8;

/** Stages that only touch share a lane, since ranks do not pass from one to the next at once. */
const TOUCHING = 0.01;

const optional = (value, format) => (value === undefined ? '–' : format(value));

/** Each of the site's spells, with the first lane that is free for it. */
function lanesOf(site, total) {
  const spells = site.stages
    .flatMap((stage) => stage.spells.map(([from, to], at) => ({ stage, from, to, at })))
    .sort((one, other) => one.from - other.from || one.to - other.to);
  const lanes = [];
  for (const spell of spells) {
    const free = lanes.find((lane) => lane.at(-1).to <= spell.from + TOUCHING * total);
    if (free) free.push(spell);
    else lanes.push([spell]);
  }
  return lanes;
}

function axis(total) {
  const power = 10 ** Math.floor(Math.log10(total / MOST_TICKS));
  const step = [1, 2, 5, 10].map((times) => times * power).find((it) => total / it <= MOST_TICKS);
  const ticks = Array.from({ length: Math.ceil((0.97 * total) / step) }, (_, at) => at * step);
  return ticks.map((time) =>
    el('span', { style: { left: `${(100 * time) / total}%` } }, `${Number(time.toPrecision(6))} s`),
  );
}

function chart(timeline) {
  const total = Math.max(timeline.seconds, 0.001);
  const names = [...new Set(timeline.phases.map(({ stage }) => stage))];
  const block = ({ stage, from, to, at }) => {
    const broke = !stage.finished && at === stage.spells.length - 1;
    return el(
      'span',
      {
        class: broke && 'broken',
        title: `${stage.stage}: ${seconds(from)} to ${seconds(to)}${broke ? ', not finished' : ''}`,
        style: {
          left: `${(100 * from) / total}%`,
          width: `${(100 * (to - from)) / total}%`,
          '--hue': names.indexOf(stage.stage) * GOLDEN_ANGLE_DEGREES,
        },
      },
      stage.stage,
    );
  };
  const row = ([name, site]) => [
    el('div', {}, site.measured ? name : `${name} *`),
    el(
      'div',
      { class: 'lanes' },
      lanesOf(site, total).map((lane) => el('div', {}, lane.map(block))),
    ),
  ];
  return el(
    'div',
    { class: 'timeline' },
    Object.entries(timeline.sites).map(row),
    el('div'),
    el('div', { class: 'ticks' }, axis(total)),
  );
}

function sharesBar(shares) {
  const used = USES.filter(([use]) => shares[use] > 0);
  const words = ([use, label]) => `${label}: ${percent(shares[use])}`;
  if (used.length === 0) return '–';
  return el(
    'span',
    { class: 'shares', role: 'img', 'aria-label': used.map(words).join(', ') },
    used.map((each) =>
      el('span', { 'data-use': each[0], title: words(each), style: { width: `${100 * shares[each[0]]}%` } }),
    ),
  );
}

function legend() {
  return el(
    'p',
    { class: 'uses note' },
    USES.map(([use, label]) => el('span', {}, el('i', { 'data-use': use }), label)),
  );
}

function whoWasLast(phase) {
  if (!phase.last_at) return el('span', { class: 'wrap' }, `Not finished at ${phase.unfinished.join(', ')}`);
  return phase.why ? `${phase.last_at}: ${phase.why}` : phase.last_at;
}

function phases(timeline) {
  const time = (title, field) => ({ title, numeric: true, cell: (phase) => optional(phase[field], seconds) });
  return table(
    [
      { title: 'At', cell: (phase) => phase.where },
      { title: 'Stage', cell: (phase) => phase.stage },
      time('Half done', 'half'),
      time('90%', 'ninety'),
      time('Last', 'last'),
      time('CPU', 'cpu_seconds'),
      { title: 'Cores', cell: (phase) => sharesBar(phase.shares) },
      { title: 'Who was last', cell: whoWasLast },
    ],
    timeline.phases,
  );
}

function sites(timeline) {
  const figure = (title, field, format, help = null) => ({
    title,
    help,
    numeric: true,
    cell: ([, site]) => optional(site[field], format),
  });
  return table(
    [
      { title: 'Site', cell: ([name]) => name },
      figure('Nodes', 'machines', count),
      figure('CPU', 'cpu_seconds', seconds),
      { title: 'Computing', numeric: true, cell: ([, site]) => optional(site.shares.computing, percent) },
      { title: 'Cores', cell: ([, site]) => sharesBar(site.shares) },
      figure('Awaited alone', 'awaited_alone_seconds', seconds, 'While no other site was waited for'),
      figure('Silent', 'silent_seconds', seconds),
      figure('Round trip', 'round_trip_seconds', (value) => `${count(1000 * value)} ms`),
      figure('To the hub', 'uploaded_bytes', bytes),
      {
        title: 'Link',
        numeric: true,
        cell: ([, site]) =>
          optional(site.bits_per_second, (bits) => `${(bits / 1e6).toFixed(1)} Mbit/s${site.slow_link ? ' (slow)' : ''}`),
      },
    ],
    Object.entries(timeline.sites),
  );
}

function limitCard({ terms }) {
  return card(
    'The limit',
    note('The least time that these machines and links could need'),
    table(
      [
        { title: 'Part', cell: (term) => term.name },
        { title: 'Time', numeric: true, cell: (term) => seconds(term.seconds) },
        { title: 'Counted as', cell: (term) => el('span', { class: 'wrap' }, term.counted) },
      ],
      terms,
    ),
  );
}

export async function timelinePage(view) {
  const timeline = await get(`rounds/${encodeURIComponent(view.address.item)}/timeline`);
  const { limit } = timeline;
  const measured = Object.values(timeline.sites).filter((site) => site.measured);
  const cpu = measured.reduce((sum, site) => sum + site.cpu_seconds, 0);
  return [
    heading(
      `Round ${timeline.id}`,
      timeline.reason ? `${sentence(`it was refused: ${timeline.reason}`)} ` : 'It was published. ',
      link(href('rounds'), 'All rounds'),
    ),
    figures(
      ['Took', seconds(timeline.seconds), 'from the request'],
      ...(limit?.seconds > 0
        ? [['Limit', seconds(limit.seconds), `it took ${(timeline.seconds / limit.seconds).toFixed(1)} times that`]]
        : []),
      ['CPU', seconds(cpu), `at ${measured.length} of ${Object.keys(timeline.sites).length} sites`],
    ),
    card(
      'Each site’s stages',
      measured.length < Object.keys(timeline.sites).length &&
        note('* Known only from heartbeats: out of reach, below level 4, or no bytes or time to spare'),
      chart(timeline),
    ),
    card('When machines had finished', null, legend(), phases(timeline)),
    card('Sites', note('All their machines, whether they computed or not'), sites(timeline)),
    limit && limitCard(limit),
  ];
}
