/** @fileoverview Size against conductance. Rings lie low and to the left: small, and closed. */

import { svg } from './dom.js';
import { compact, plural, ratio } from './format.js';

const WIDTH = 520;
const HEIGHT = 270;
const PLOT = { left: 52, right: WIDTH - 16, top: 10, bottom: HEIGHT - 40 };
const MOST_GRID_LINES = 5;
const CROWD = 400;

function scales(points) {
  const decades = points.map((point) => Math.log10(point.accounts));
  const low = Math.floor(Math.min(...decades));
  const high = Math.max(low + 1, Math.ceil(Math.max(...decades)));
  const most = Math.max(...points.map((point) => point.conductance));
  const step = [0.01, 0.02, 0.05, 0.1, 0.2].find((size) => size * MOST_GRID_LINES >= most) ?? 0.2;
  const steps = Math.max(1, Math.ceil(most / step));
  return {
    x: (accounts) =>
      PLOT.left + ((PLOT.right - PLOT.left) * (Math.log10(accounts) - low)) / (high - low),
    y: (conductance) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * conductance) / (steps * step),
    xTicks: Array.from({ length: high - low + 1 }, (_, i) => 10 ** (low + i)),
    yTicks: Array.from({ length: steps + 1 }, (_, i) => i * step),
  };
}

function axes({ x, y, xTicks, yTicks }) {
  const middle = { x: (PLOT.left + PLOT.right) / 2, y: (PLOT.top + PLOT.bottom) / 2 };
  return svg(
    'g',
    { class: 'axes' },
    xTicks.map((tick) => [
      svg('line', { x1: x(tick), x2: x(tick), y1: PLOT.top, y2: PLOT.bottom }),
      svg('text', { x: x(tick), y: PLOT.bottom + 16 }, compact(tick)),
    ]),
    yTicks.map((tick) => [
      svg('line', { x1: PLOT.left, x2: PLOT.right, y1: y(tick), y2: y(tick) }),
      svg('text', { x: PLOT.left - 18, y: y(tick) + 4 }, tick.toFixed(2)),
    ]),
    svg('text', { x: middle.x, y: HEIGHT - 5 }, 'Accounts (log scale)'),
    svg('text', { transform: `translate(10 ${middle.y}) rotate(-90)` }, 'Conductance'),
  );
}

/** Each point is `{name, kind, target, accounts, conductance}`. The tables serve the keyboard. */
export function scatter(points) {
  const scale = scales(points);
  const radius = points.length > CROWD ? 2.5 : 4;
  const dot = ({ name, kind, target, accounts, conductance }) =>
    svg(
      'a',
      { href: target, tabindex: -1 },
      svg(
        'title',
        {},
        `${name}: ${plural(accounts, 'account')}, conductance ${ratio(conductance)}`,
      ),
      svg('circle', { class: kind, cx: scale.x(accounts), cy: scale.y(conductance), r: radius }),
    );
  const label = `Size against conductance, for ${plural(points.length, 'group')}`;
  return svg(
    'svg',
    { class: 'scatter', viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': label },
    axes(scale),
    points.map(dot),
  );
}
