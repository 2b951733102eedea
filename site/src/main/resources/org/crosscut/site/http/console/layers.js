/**
 * @fileoverview Lays a flow out, so that money runs from left to right, and a long path winds back
 * in further bands. Nodes are numbers, and an arrow is `{from, to}`.
 */

export const BOX = { width: 132, height: 42 };
export const LABEL = { width: 84, height: 30 };

const WIDTH = 990;
const WIDEST_COLUMN = 340;
const ROW = 58;
const BAND_GAP = 48;
const MOST_COLUMNS = 5;
const SWEEPS = 4;
const BENDS = [0, ...[50, 75, 100, 125, 150, 200, 260, 340].flatMap((bend) => [bend, -bend])];
const STEPS = Array.from({ length: 41 }, (_, step) => step / 40);

const mean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;

/** Payers before their payees, but for the arrows that close a cycle. That opens at `start`. */
function inOrder(payees, payers, start) {
  const order = [];
  const seen = new Set();
  const visit = (node) => {
    if (seen.has(node)) return;
    seen.add(node);
    payees[node].forEach(visit);
    order.unshift(node);
  };
  const nodes = [...payees.keys()];
  [...nodes.filter((node) => payers[node].length === 0), start, ...nodes].forEach(visit);
  return order;
}

function layersOf(payees, payers, start) {
  const order = inOrder(payees, payers, start);
  const depth = [];
  for (const node of order) {
    depth[node] = Math.max(-1, ...payers[node].map((payer) => depth[payer] ?? -1)) + 1;
  }
  // A short branch stands next to where it leads, and takes its dead ends along.
  const isDeadEnd = (node) => payees[node].length === 0 && payers[node].length === 1;
  for (const node of [...order].reverse()) {
    const onward = payees[node].filter((payee) => !isDeadEnd(payee) && depth[payee] > depth[node]);
    if (onward.length > 0) depth[node] = Math.min(...onward.map((payee) => depth[payee])) - 1;
    payees[node].filter(isDeadEnd).forEach((payee) => (depth[payee] = depth[node] + 1));
  }
  const layers = [];
  order.forEach((node) => (layers[depth[node]] ??= []).push(node));
  return layers.filter(Boolean);
}

/** The rows nearest to the ascending `wishes` that are a whole row apart. */
function spread(wishes) {
  const runs = [];
  wishes.forEach((wish, i) => {
    runs.push([wish - i]);
    while (runs.length > 1 && mean(runs.at(-2)) > mean(runs.at(-1))) runs.push(runs.splice(-2).flat());
  });
  return runs.flatMap((run) => run.map(() => mean(run))).map((start, i) => start + i);
}

/** By node, its row in the band. Each moves towards the rows of its neighbours there. */
function rowsOf(band, payees, payers) {
  const rows = [];
  const settle = (layer, neighbours) => {
    const wish = (node) => {
      const others = neighbours[node].filter((other) => other in rows);
      return others.length === 0 ? rows[node] : mean(others.map((other) => rows[other]));
    };
    layer.sort((a, b) => wish(a) - wish(b));
    spread(layer.map(wish)).forEach((row, i) => (rows[layer[i]] = row));
  };
  band.forEach((layer) => layer.forEach((node, i) => (rows[node] = i - (layer.length - 1) / 2)));
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    band.forEach((layer) => settle(layer, payers));
    [...band].reverse().forEach((layer) => settle(layer, payees));
  }
  band.forEach((layer) => settle(layer, payers));
  const first = Math.min(...Object.values(rows));
  return rows.map((row) => row - first);
}

/** Bands turn where the layers are thin, and a short cycle has two, so that it looks like one. */
function bandsOf(layers, isCycle) {
  const most = Math.min(MOST_COLUMNS, isCycle ? Math.ceil(layers.length / 2) : layers.length);
  const bands = [];
  for (let from = 0, room = most; from < layers.length; ) {
    const crowd = (to) => (to >= layers.length ? 0 : layers[to - 1].length + layers[to].length);
    const length = room > 3 && crowd(from + room - 1) < crowd(from + room) ? room - 1 : room;
    bands.push(layers.slice(from, from + length));
    from += length;
    room = bands.length === 1 ? length : bands[0].length - room + length;
  }
  return bands;
}

function neighboursBy(size, arrows) {
  const payees = Array.from({ length: size }, () => []);
  const payers = payees.map(() => []);
  for (const { from, to } of arrows) {
    payees[from].push(to);
    payers[to].push(from);
  }
  return [payees, payers];
}

/** By node, the middle of its box and the number of its payers and payees. */
export function places(size, arrows, start) {
  const [payees, payers] = neighboursBy(size, arrows);
  const layers = layersOf(payees, payers, start);
  const depth = (node) => layers.findIndex((layer) => layer.includes(node));
  const [ahead, behind] = neighboursBy(size, arrows.filter(({ from, to }) => depth(from) < depth(to)));
  const bands = bandsOf(layers, arrows.some(({ from, to }) => depth(from) - depth(to) > 1));
  const at = [];
  let [x, top] = [0, 0];
  let step = Math.min(WIDEST_COLUMN, WIDTH / (bands[0].length - 1));
  for (const band of bands) {
    const rows = rowsOf(band, ahead, behind);
    for (const layer of band) {
      for (const node of layer) {
        at[node] = { x, y: top + ROW * rows[node], ins: payers[node].length, outs: payees[node].length };
      }
      x += step;
    }
    step = -step;
    x += step;
    top += ROW * (Math.max(...Object.values(rows)) + 1) + BAND_GAP;
  }
  return at;
}

const isNear = (a, b, width, height) => Math.abs(a.x - b.x) < width && Math.abs(a.y - b.y) < height;
const isIn = (point, box) => isNear(point, box, BOX.width / 2 + 2, BOX.height / 2 + 2);

/** Where an arrow leaves a box for a point. Those of a fan spread over its side. */
function port(box, { x, y }) {
  const [across, down] = [x - box.x, y - box.y];
  const [right, bottom] = [BOX.width / 2 + 3, BOX.height / 2 + 3];
  return Math.abs(across) > right
    ? { x: box.x + Math.sign(across) * right, y: box.y + bottom * Math.tanh(down / (1.3 * ROW)) }
    : { x: box.x + across / 2, y: box.y + Math.sign(down) * bottom };
}

/** An arrow of a fan runs level at its lone end, where its label then stands. */
function curve(payer, payee, bend) {
  const length = Math.hypot(payee.x - payer.x, payee.y - payer.y);
  const fan = bend === 0 && payer.x !== payee.x ? Math.sign(payer.outs - payee.ins) : 0;
  const via = {
    x: payer.x + (0.5 - 0.15 * fan) * (payee.x - payer.x) + (bend * (payee.y - payer.y)) / length,
    y: payer.y + (0.5 + 0.5 * fan) * (payee.y - payer.y) + (bend * (payer.x - payee.x)) / length,
  };
  const [from, to] = [port(payer, via), port(payee, via)];
  const mix = (t, a, b, c) => (1 - t) ** 2 * a + 2 * t * (1 - t) * b + t ** 2 * c;
  const at = (t) => ({ x: mix(t, from.x, via.x, to.x), y: mix(t, from.y, via.y, to.y) });
  return { from, via, to, at, labelAt: 0.5 + 0.5 * fan };
}

/** The straightest curve that passes all boxes. One that has a twin in reverse always bends. */
export function route(boxes, { from, to }, hasTwin) {
  const curves = BENDS.slice(hasTwin ? 1 : 0).map((bend) => curve(boxes[from], boxes[to], bend));
  const isClear = ({ at }) => !STEPS.map(at).some((point) => boxes.some((box) => isIn(point, box)));
  return curves.find(isClear) ?? curves[0];
}

/** A point of the curve where a label covers no box and no other label, or undefined. */
export function labelPlace({ at, labelAt }, boxes, labels) {
  const [width, height] = [(BOX.width + LABEL.width) / 2, (BOX.height + LABEL.height) / 2];
  const steps = [...STEPS].sort((a, b) => Math.abs(a - labelAt) - Math.abs(b - labelAt));
  return steps.map(at).find(
    (point) =>
      !boxes.some((box) => isNear(point, box, width, height)) &&
      !labels.some((label) => isNear(point, label, LABEL.width, LABEL.height)),
  );
}
