/** @fileoverview How new a clustering's transfers are. A round's time says nothing of that. */

import { find } from './api.js';
import { el } from './dom.js';
import { ago, day, moment, plural } from './format.js';

const DAY_MILLIS = 86400000;

/** A long weekend. */
const USUAL_LAG_DAYS = 4;

/** A booking day is known only to its own bank. */
function newestDay({ manifest, site }) {
  return Object.hasOwn(manifest.cuts, site) ? manifest.cuts[site].newest_day : undefined;
}

export function freshness(view) {
  const { requested_at: asked } = view.manifest;
  const newest = newestDay(view);
  return [
    `Asked for on ${moment(asked)} (${ago(asked)}). `,
    newest && `Transfers at ${view.site} are booked up to ${day(newest)}. `,
  ];
}

/** `since` is the clustering before. Counts and rounded sums are all that other banks tell. */
export async function stalledFeeds(view, since) {
  const { cuts, requested_at: asked } = view.manifest;
  const lagDays = Math.floor((Date.parse(asked) - Date.parse(newestDay(view))) / DAY_MILLIS);
  const before = (since && (await find(`clusterings/${since}`))?.cuts) || {};
  const isIdle = (bank) => ['transfers', 'amount'].every((field) => before[bank]?.[field] === cuts[bank][field]);
  const idle = Object.keys(cuts).filter(isIdle);
  const warnings = [
    lagDays > USUAL_LAG_DAYS &&
      `The newest bookings at ${view.site} were ${plural(lagDays, 'day')} old by then. Its feed may have stalled. `,
    idle.length > 0 && `No new transfers since clustering ${since}: ${idle.join(', ')}.`,
  ];
  return warnings.some(Boolean) && el('p', { class: 'caution' }, warnings);
}
