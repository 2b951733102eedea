/** @fileoverview What surrounds a page: the header, the window's title and the keyboard's focus. */

import { href, visit } from './address.js';
import { byId, el, fill } from './dom.js';
import { fitTables } from './table.js';

const TYPED = 'input:not([type=password])';

/** The address of the page that is shown. */
let shownAt = null;

/** A question belongs to the page that asked it. */
export function closeDialog() {
  document.querySelector('dialog')?.close();
}

function brand() {
  return el(
    'a',
    { class: 'brand', href: href('') },
    el('img', { src: 'console/icon.svg', alt: '' }),
    'Crosscut',
  );
}

/** Each tab is a `[label, target, chosen]`. */
export function showHeader(session, tabs, signOut) {
  fill(
    byId('header'),
    brand(),
    el('span', { class: 'site', title: `Node ${session.node}` }, session.site),
    el(
      'nav',
      { 'aria-label': 'Sections' },
      tabs.map(([label, target, chosen]) =>
        el('a', { href: target, 'aria-current': chosen && 'page' }, label),
      ),
    ),
    el('span', { class: 'note' }, session.name),
    el('button', { class: 'quiet', on: { click: signOut } }, 'Sign out'),
  );
}

export function showBareHeader() {
  fill(byId('header'), brand());
}

export function isBusy() {
  return byId('main').hasAttribute('aria-busy');
}

export function showBusy() {
  byId('main').setAttribute('aria-busy', 'true');
}

/**
 * A visit that was left goes on where it was. Otherwise the focus stays on a control that the new
 * page has too,  such as a sort link. What was typed outlasts a redrawing.
 */
export function showPage(content, site) {
  const { scroll, link } = visit();
  const main = byId('main');
  const held = document.activeElement?.getAttribute('data-focus');
  const typed = shownAt === location.hash && main.querySelector(TYPED);
  fill(main, content).removeAttribute('aria-busy');
  shownAt = location.hash;
  const field = main.querySelector(TYPED);
  if (typed && field && typed.value !== typed.defaultValue) field.value = typed.value;
  fitTables();

  const title = main.querySelector('h1');
  document.title = [title.textContent, site, 'Crosscut'].filter(Boolean).join(' · ');
  const same = [...main.querySelectorAll('[data-focus]')].find(
    (control) => control.getAttribute('data-focus') === held,
  );
  const left = [...main.querySelectorAll('a')].find((a) => link && a.getAttribute('href') === link);
  (left ?? same ?? main.querySelector('[data-first]') ?? title).focus({ preventScroll: true });
  if (scroll !== undefined || !same) window.scrollTo(0, scroll ?? 0);
}
