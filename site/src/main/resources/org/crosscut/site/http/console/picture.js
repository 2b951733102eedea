/** @fileoverview Draws a whole flow: a box for each account, and an arrow for each pair. */

import { bankColour } from './bars.js';
import { el, svg } from './dom.js';
import { day, exact, plural, shortDay, sumOf } from './format.js';
import { BOX, LABEL, labelPlace, places, route } from './layers.js';
import { arrowhead, shortened } from './ring.js';

const MARGIN = 8;

/** A picture shrinks to so much of its size, and then scrolls. */
const LEAST_SCALE = 0.7;

/** A flow with more accounts has one box for so many or more strangers that play the same part. */
const MOST_SINGLE_BOXES = 16;
const LEAST_CROWD = 3;

/** The boxes, each as the numbers of its accounts. */
function crowdsOf({ nodes, arrows }) {
  const parts = new Map();
  nodes.forEach((_, node) => {
    const own = arrows.filter(({ from, to }) => from === node || to === node);
    const isAlone = nodes.length <= MOST_SINGLE_BOXES || own.some(({ payments }) => payments.length > 0);
    const part = isAlone ? node : String(own.map(({ from, to }) => (from === node ? to : ~from)).sort());
    parts.set(part, [...(parts.get(part) ?? []), node]);
  });
  return [...parts.values()].flatMap((all) => (all.length < LEAST_CROWD ? all.map((one) => [one]) : [all]));
}

function box(view, { nodes, around }, numbers, { x, y }) {
  const { account } = nodes[numbers[0]];
  const banks = [...new Set(numbers.map((number) => nodes[number].bank))];
  const name = numbers.length > 1 ? plural(numbers.length, 'account') : `Account #${numbers[0]}`;
  const isWatched = account !== undefined && account === around;
  const lines =
    account === undefined
      ? [name, banks.length > 1 ? `at ${plural(banks.length, 'bank')}` : shortened(banks[0])]
      : [shortened(account), `#${numbers[0]} · ${isWatched ? 'watched' : 'here'}`];
  const told = (number) => `#${number}: ${account ?? 'an account'} at ${nodes[number].bank}`;
  const sheet = (shift) => svg('rect', { x: x - BOX.width / 2 + shift, y: y - BOX.height / 2 - shift, ...BOX, rx: 6 });
  const colour = banks.length > 1 ? 'var(--muted)' : bankColour(view, banks[0]);
  return svg(
    'g',
    { class: account === undefined ? 'node' : `node own${isWatched ? ' watched' : ''}`, style: { '--colour': colour } },
    svg('title', {}, numbers.map(told).join('\n')),
    numbers.length > 1 && sheet(4),
    sheet(0),
    svg('text', { class: 'name', x, y: y - 3 }, lines[0]),
    svg('text', { x, y: y + 13 }, lines[1]),
  );
}

/** The sum and the days of a pair's payments, which come in order of date. */
function summary(payments) {
  const [first, last] = [payments[0].date, payments.at(-1).date];
  const days = first === last ? shortDay(first) : `${shortDay(first)} – ${shortDay(last)}`;
  return [exact(sumOf(payments.map(({ amount }) => amount))), days];
}

function line({ arrow, curve: { from, via, to } }) {
  const told = arrow.payments.map(({ date, amount }) => `${day(date)}: ${exact(amount)}`);
  return svg(
    'path',
    {
      class: told.length > 0 ? 'arrow own' : 'arrow',
      d: `M${from.x} ${from.y} Q${via.x} ${via.y} ${to.x} ${to.y}`,
      'marker-end': 'url(#arrowhead)',
    },
    svg('title', {}, told.join('\n') || 'Amounts and dates are not known here'),
  );
}

function label({ arrow, place: { x, y } }) {
  const [sum, days] = summary(arrow.payments);
  return svg(
    'g',
    { class: 'label' },
    svg('text', { class: 'name', x, y: y - 3 }, sum),
    svg('text', { x, y: y + 12 }, days),
  );
}

function bounds(points) {
  const span = (values, size) => {
    const least = Math.min(...values);
    return [least - size / 2 - MARGIN, Math.max(...values) - least + size + 2 * MARGIN];
  };
  const [left, width] = span(points.map(({ x }) => x), BOX.width);
  const [top, height] = span(points.map(({ y }) => y), Math.max(BOX.height, LABEL.height));
  return { viewBox: `${left} ${top} ${width} ${height}`, width };
}

/** A cycle is drawn from the earliest payment that this bank knows. */
function firstPayer(arrows) {
  const dated = arrows.filter(({ payments }) => payments.length > 0);
  dated.sort((a, b) => a.payments[0].date.localeCompare(b.payments[0].date));
  return dated[0]?.from ?? 0;
}

export function flowPicture(view, { nodes, arrows, around }) {
  const crowds = crowdsOf({ nodes, arrows });
  const boxOf = (node) => crowds.findIndex(([first]) => first === node);
  const drawn = arrows
    .map(({ from, to, payments }) => ({ from: boxOf(from), to: boxOf(to), payments }))
    .filter(({ from, to }) => from >= 0 && to >= 0);
  const boxes = places(crowds.length, drawn, firstPayer(drawn));
  const pairs = arrows.map(({ from, to }) => `#${from} paid #${to}`);
  const labels = [];
  const routes = drawn.map((arrow) => {
    const curve = route(boxes, arrow, drawn.some(({ from, to }) => from === arrow.to && to === arrow.from));
    const place = arrow.payments.length > 0 && labelPlace(curve, boxes, labels);
    if (place) labels.push(place);
    return { arrow, curve, place };
  });
  const { viewBox, width } = bounds([...boxes, ...routes.map(({ curve }) => curve.at(0.5))]);
  const style = { 'max-width': `${width}px`, 'min-width': `${LEAST_SCALE * width}px` };
  const words = `${plural(nodes.length, 'account')}: ${pairs.join(', ')}`;
  return el(
    'div',
    { class: 'picture', tabindex: 0 },
    svg(
      'svg',
      { viewBox, style, role: 'img', 'aria-label': words },
      svg('defs', {}, arrowhead()),
      routes.map(line),
      crowds.map((numbers, i) => box(view, { nodes, around }, numbers, boxes[i])),
      routes.filter(({ place }) => place).map(label),
    ),
  );
}

/** By shape, its lines through the dots of a small sign, each dot as two digits: x and y. */
const SIGNS = {
  chain: ['02 32 62 92'],
  cycle: ['12 30 60 82 64 34 12'],
  'fan-in': ['10 82 12', '14 82'],
  'fan-out': ['80 12 82', '84 12'],
  'gather-scatter': ['00 42 84', '04 42 80'],
  'scatter-gather': ['02 40 82 44 02 42 82'],
  bipartite: ['10 70 14 74 10'],
  stack: ['00 40 80 44 00', '04 44 84 40 04'],
  mixed: ['02 32 60 90', '32 64'],
  pair: ['22 72'],
};

export const SHAPES = Object.keys(SIGNS);

export function shapeName(shape) {
  const lines = SIGNS[shape].map((dots) => dots.split(' ').map(([x, y]) => [3 * x + 2, 3 * y + 2]));
  return el(
    'span',
    { class: 'shape' },
    svg(
      'svg',
      { viewBox: '0 0 31 16', 'aria-hidden': 'true' },
      lines.map((dots) => svg('polyline', { points: dots.join(' ') })),
      lines.flat().map(([cx, cy]) => svg('circle', { cx, cy, r: 1.8 })),
    ),
    shape,
  );
}
