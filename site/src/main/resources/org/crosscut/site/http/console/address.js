/**
 * @fileoverview The place in the console, kept in the URL's fragment so that every view can be
 * linked to: `#/PAGE[/ITEM][?in=CLUSTERING&...]`. It never holds an account id.
 *
 * Each entry in the tab's history also remembers its visit, so that Back returns to the same
 * clustering and the same row.
 */

import { queryOf } from './api.js';

export function currentAddress() {
  const [path, query = ''] = location.hash.replace(/^#\/?/, '').split('?');
  const [page, item] = path.split('/');
  return { path, page, item, query: Object.fromEntries(new URLSearchParams(query)) };
}

export function isRingId(text) {
  return /^R\d+-\d+$/i.test(text);
}

/** The page of the ring or the flow with this id, or null if it is neither's. */
export function pathOfId(text) {
  if (!/^[FR]\d+-\d+$/i.test(text)) return null;
  return `${isRingId(text) ? 'candidates' : 'flows'}/${text.toUpperCase()}`;
}

/** A group's id holds only in the clustering that it names. Null if the text is no such id. */
export function groupHref(text, query = {}) {
  const [, clustering] = /^G(\d+)-\d+$/i.exec(text) ?? [];
  return clustering ? href(`groups/${text.toUpperCase()}`, { in: clustering, ...query }) : null;
}

export function href(path, query = {}) {
  return `#/${path}${queryOf(query)}`;
}

/** A link that stays in the view's clustering, since ranks and sizes differ in the next. */
export function hrefIn(view, path, query = {}) {
  return href(path, { in: view.manifest?.id, ...query });
}

/** This page with another query, from its first row unless an offset is given. */
export function hrefWith(view, changes) {
  return hrefIn(view, view.address.path, { ...view.address.query, offset: null, ...changes });
}

/** This entry's `{follows, scroll, link}`. One that follows shows each new clustering as it comes. */
export function visit() {
  return history.state ?? {};
}

export function remember(changes) {
  history.replaceState({ ...visit(), ...changes }, '');
}

/** Changes the address without a new visit. */
export function rewrite(target) {
  history.replaceState(visit(), '', target);
}

/** The token in a `#token=...` link, which is taken out of the address bar and this history entry. */
export function takeLinkedToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token !== null) history.replaceState(null, '', href(''));
  return token;
}
