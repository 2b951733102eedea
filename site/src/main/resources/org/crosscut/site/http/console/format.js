/** @fileoverview Numbers and times as text. The locale is fixed, so 1,234 means one thing. */

const LOCALE = 'en-US';
const WHOLE = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 0 });
const THREE_DIGITS = new Intl.NumberFormat(LOCALE, { maximumSignificantDigits: 3 });
const TWO_DIGITS = new Intl.NumberFormat(LOCALE, { notation: 'compact', maximumSignificantDigits: 2 });
const SIX_DIGITS = new Intl.NumberFormat(LOCALE, { maximumSignificantDigits: 6 });
const EXACT = new Intl.NumberFormat(LOCALE, { minimumFractionDigits: 2, maximumFractionDigits: 20 });
const COMPACT = new Intl.NumberFormat(LOCALE, { notation: 'compact', maximumSignificantDigits: 3 });
const RELATIVE = new Intl.RelativeTimeFormat(LOCALE);
const MOMENT = new Intl.DateTimeFormat('en-GB', {
  day: 'numeric',
  month: 'short',
  year: 'numeric',
  hour: '2-digit',
  minute: '2-digit',
  timeZoneName: 'short',
});

const DAY = new Intl.DateTimeFormat('en-GB', { dateStyle: 'medium', timeZone: 'UTC' });
const SHORT_DAY = new Intl.DateTimeFormat('en-GB', { day: 'numeric', month: 'short', timeZone: 'UTC' });

export const count = (value) => WHOLE.format(value);
export const compact = (value) => COMPACT.format(value);
export const ratio = (value) => value.toFixed(3);
export const percent = (share) => `${Math.round(100 * share)}%`;
export const moment = (instant) => MOMENT.format(new Date(instant));

/** A booking day is the same in every time zone. */
export const day = (date) => DAY.format(new Date(date));
export const shortDay = (date) => SHORT_DAY.format(new Date(date));

/** A score or a rate. */
export const amount = (value) => THREE_DIGITS.format(value);

/** Sums are rounded by up to 0.4% before they leave a bank, so a third digit may be wrong. */
export const roundedSum = (value) => (value === 0 ? '0' : `≈${TWO_DIGITS.format(value)}`);

/** A bank’s own amounts, with every digit. */
export const exact = (value) => EXACT.format(value);

/** The exact sum of amounts that are given as their digits, in the same form. */
export function sumOf(amounts) {
  const parts = amounts.map((digits) => String(digits).split('.'));
  const scale = Math.max(0, ...parts.map(([, fraction = '']) => fraction.length));
  const units = parts.map(([whole, fraction = '']) => BigInt(whole + fraction.padEnd(scale, '0')));
  return `${units.reduce((sum, value) => sum + value, BigInt(0))}e-${scale}`;
}

/** A bank’s own weights are not rounded, but are held in single precision. */
export const weight = (value) => SIX_DIGITS.format(value);

export function plural(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? '' : 's'}`;
}

export function bytes(value) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB'];
  const step = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${THREE_DIGITS.format(value / 1000 ** step)} ${units[step]}`;
}

export function seconds(value) {
  const whole = Math.round(value);
  if (whole >= 60) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${value.toFixed(value < 1 ? 2 : 1)} s`;
}

export function ago(instant) {
  const minutes = Math.round((Date.now() - Date.parse(instant)) / 60000);
  if (minutes < 1) return 'just now';
  if (minutes < 90) return RELATIVE.format(-minutes, 'minute');
  if (minutes < 48 * 60) return RELATIVE.format(-Math.round(minutes / 60), 'hour');
  return RELATIVE.format(-Math.round(minutes / (24 * 60)), 'day');
}

export function capitalized(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** A detail from the node, as a sentence. */
export function sentence(text) {
  return capitalized(text) + (text.endsWith('.') ? '' : '.');
}
