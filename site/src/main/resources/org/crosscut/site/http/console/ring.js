/**
 * @fileoverview Draws one bank's members of a ring on a circle, with its other banks as squares. A
 * node is `{name, isBank, colour}`, and a pair is `{from, to, weight}` between two nodes.
 */

import { svg } from './dom.js';
import { plural, weight } from './format.js';

const WIDTH = 560;
const HEIGHT = 440;
const RADIUS = 150;
const DOT = 6;
const BEND = 0.1;
const MOST_NAMED = 28;
const MOST_NAME_CHARS = 14;
const MOST_DRAWN_PAIRS = 500;

/** From the busiest account along the heaviest pairs, so that a chain runs round the circle. */
function seatingOrder(accounts, heaviestFirst) {
  const neighbours = new Map(accounts.map((account) => [account, []]));
  for (const { from, to } of heaviestFirst) {
    neighbours.get(from).push(to);
    neighbours.get(to).push(from);
  }
  const seated = new Set();
  const seat = (account) => {
    if (seated.has(account)) return;
    seated.add(account);
    neighbours.get(account).forEach(seat);
  };
  const degree = (account) => neighbours.get(account).length;
  [...accounts].sort((a, b) => degree(b) - degree(a)).forEach(seat);
  return [...seated];
}

function at(angle, radius) {
  return { x: WIDTH / 2 + radius * Math.sin(angle), y: HEIGHT / 2 - radius * Math.cos(angle) };
}

function towards(point, target, distance) {
  const share = distance / Math.hypot(target.x - point.x, target.y - point.y);
  return { x: point.x + share * (target.x - point.x), y: point.y + share * (target.y - point.y) };
}

/** Bends to one side, so that the two directions of a pair stay apart. */
function arrow(pair, angles, heaviest) {
  const payer = at(angles.get(pair.from), RADIUS);
  const payee = at(angles.get(pair.to), RADIUS);
  const bend = {
    x: (payer.x + payee.x) / 2 + BEND * (payee.y - payer.y),
    y: (payer.y + payee.y) / 2 + BEND * (payer.x - payee.x),
  };
  const from = towards(payer, bend, DOT);
  const to = towards(payee, bend, DOT + 2);
  return svg(
    'path',
    {
      class: pair.from.isBank || pair.to.isBank ? 'flow' : 'pair',
      d: `M${from.x} ${from.y} Q${bend.x} ${bend.y} ${to.x} ${to.y}`,
      'stroke-width': 0.7 + 1.8 * Math.sqrt(pair.weight / heaviest),
      'marker-end': 'url(#arrowhead)',
    },
    svg('title', {}, `${pair.from.name} to ${pair.to.name}: ${weight(pair.weight)}`),
  );
}

/** Keeps the end of a long id, where ids differ. */
export function shortened(account) {
  const characters = Array.from(account);
  if (characters.length <= MOST_NAME_CHARS) return account;
  return `…${characters.slice(1 - MOST_NAME_CHARS).join('')}`;
}

function member({ name: account, isBank, colour }, angle, named) {
  const dot = at(angle, RADIUS);
  const side = Math.sin(angle);
  const centred = Math.abs(side) < 0.01;
  const name = at(angle, RADIUS + (centred ? 28 : 14));
  const anchor = side > 0 ? 'start' : 'end';
  return svg(
    'g',
    { class: 'member', style: { '--colour': colour } },
    svg('title', {}, account),
    isBank
      ? svg('rect', { x: dot.x - DOT, y: dot.y - DOT, width: 2 * DOT, height: 2 * DOT })
      : svg('circle', { cx: dot.x, cy: dot.y, r: named ? DOT : DOT / 2 }),
    (named || isBank) &&
      svg(
        'text',
        { x: name.x, y: name.y + 4, 'text-anchor': centred ? 'middle' : anchor },
        shortened(account),
      ),
  );
}

export function arrowhead() {
  const size = { markerWidth: 9, markerHeight: 9, markerUnits: 'userSpaceOnUse' };
  return svg(
    'marker',
    { id: 'arrowhead', viewBox: '0 0 10 10', refX: 8, refY: 5, orient: 'auto', ...size },
    svg('path', { d: 'M0 0 10 5 0 10z' }),
  );
}

/** The pairs come heaviest first. The label says so if the lightest had to be left out. */
export function ringDrawing(nodes, pairs) {
  const accounts = nodes.filter((node) => !node.isBank);
  const drawn = pairs.slice(0, MOST_DRAWN_PAIRS);
  const order = seatingOrder(nodes, drawn);
  const angles = new Map(order.map((account, i) => [account, (2 * Math.PI * i) / order.length]));
  const which = drawn.length < pairs.length ? 'the heaviest ' : '';
  const banks = plural(nodes.length - accounts.length, 'other bank');
  const arrows = which + plural(drawn.length, 'arrow');
  const label = `${plural(accounts.length, 'account')}, ${banks} and ${arrows}`;
  const frame = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': label };
  return svg(
    'svg',
    { class: 'ring', ...frame },
    svg('defs', {}, arrowhead()),
    drawn.map((pair) => arrow(pair, angles, drawn[0].weight)),
    order.map((account) => member(account, angles.get(account), accounts.length <= MOST_NAMED)),
    svg('text', { class: 'caption', x: WIDTH / 2, y: HEIGHT - 4 }, label),
  );
}
