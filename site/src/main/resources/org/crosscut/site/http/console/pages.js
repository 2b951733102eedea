/**
 * @fileoverview Which page an address shows. A page is a function from a view to elements. A view
 * is the session with the `address`, one clustering's `manifest`, and that clustering's `base` path,
 * which all of the page's calls use so that it never mixes two. A page may set `sameInNewer`, the path
 * of its subject in any clustering, and `lookForNews`, which tells the reader what colleagues have decided since.
 */

import { accountsPage } from './accounts.js';
import { currentAddress, href, hrefWith, pathOfId } from './address.js';
import { alertsPage } from './alerts.js';
import { candidatePage, candidatesPage } from './candidates.js';
import { casePage, casesPage } from './cases.js';
import { clusteringsPage } from './clusterings.js';
import { clusterPage, clustersPage } from './clusters.js';
import { el } from './dom.js';
import { flowPage, flowsPage } from './flows.js';
import { sentence } from './format.js';
import { groupPage, groupsPage } from './groups.js';
import { overviewPage } from './overview.js';
import { heading, link, oneFieldForm } from './parts.js';
import { roundsPage } from './rounds.js';
import { timelinePage } from './timeline.js';
import { tracePage, tracesPage } from './traces.js';
import { unlistedPage } from './unlisted.js';
import { watchlistPage } from './watchlist.js';

/**
 * A general page belongs to no one clustering, and an `early` one is shown before the first. A page
 * with no label has no tab of its own.
 */
const SECTIONS = [
  { page: '', label: 'Overview', list: overviewPage },
  { page: 'flows', label: 'Flows', list: flowsPage, one: flowPage },
  { page: 'candidates', label: 'Ring candidates', list: candidatesPage, one: candidatePage },
  { page: 'groups', label: 'Groups', list: groupsPage, one: groupPage },
  { page: 'unlisted', list: unlistedPage },
  { page: 'clusters', label: 'Clusters', list: clustersPage, one: clusterPage },
  { page: 'accounts', label: 'Accounts', list: accountsPage, atBank: true },
  { page: 'watchlist', label: 'Watchlist', list: watchlistPage, atBank: true, general: true, early: true },
  { page: 'cases', label: 'Cases', list: casesPage, one: casePage, atBank: true, general: true, early: true },
  { page: 'alerts', label: 'Alerts', list: alertsPage, atBank: true, general: true, early: true },
  { page: 'traces', label: 'Traces', list: tracesPage, one: tracePage, atBank: true, general: true, early: true },
  { page: 'rounds', label: 'Rounds', list: roundsPage, one: timelinePage, atBank: false, general: true, early: true, admin: true },
  { page: 'clusterings', label: 'Clusterings', list: clusteringsPage, general: true, admin: true },
];

const TROUBLES = { 0: 'No answer', 403: 'Not allowed', 404: 'Not found', 503: 'Not available' };

function sectionsAt({ atBank }) {
  return SECTIONS.filter((section) => (section.atBank ?? atBank) === atBank);
}

function allowedAt(session) {
  const may = (role) => session.roles.includes(role);
  return sectionsAt(session).filter(({ admin }) => may('analysis') || (admin && may('admin')));
}

export function isGeneral({ page }) {
  return SECTIONS.some((section) => section.page === page && section.general);
}

/** Where a token lands that may not see the overview; null for the others. */
export function homeOf(session) {
  return allowedAt(session)[0]?.page || null;
}

/** The tabs stay in the clustering `within`. Only the overview of the newest follows the rounds. */
export function tabsOf(session, address, within, latest) {
  const tabs = allowedAt(session).filter(({ label }) => label);
  return tabs.map(({ page, label, general }) => [
    label,
    href(page, { in: general || (page === '' && within === latest) ? null : within }),
    page === address.page,
  ]);
}

export function pageOf(view) {
  const section = sectionsAt(view).find(({ page }) => page === view.address.page);
  const page = view.address.item ? section?.one : section?.list;
  if (!page)
    return troublePage({ status: 404, message: 'the console has no such page' }, view.refresh);
  if (view.manifest === null && !section.early) return nothingYetPage(view);
  const { bank } = view.address.query;
  const lacksBank = bank !== undefined && !section.general && !Object.hasOwn(view.manifest.cuts, bank);
  return lacksBank ? absentBankPage(view, bank) : page(view);
}

function absentBankPage(view, bank) {
  return heading(
    `${bank} is not in clustering ${view.manifest.id}`,
    'A clustering has only the banks that were members when it was made. ',
    link(hrefWith(view, { bank: null, at: null }), 'Show this for all banks.'),
  );
}

function nothingYetPage(view) {
  return heading(
    'No clustering yet',
    'This page will show the first as soon as a round publishes it. ',
    view.atBank ? 'Rounds are started at the hub.' : link(href('rounds'), 'See the rounds.'),
  );
}

export function troublePage(error, retry) {
  const { page, item = '', path, query } = currentAddress();
  const isGone = error.status === 404 && !error.inClustering && query.in !== undefined;
  const isList = page !== '' && SECTIONS.some((section) => section.page === page);
  const filters = { ...query, in: null, offset: null, at: null };
  return [
    heading(TROUBLES[error.status] ?? 'Something went wrong', sentence(error.message)),
    el(
      'p',
      { class: 'filters' },
      el('button', { on: { click: retry } }, 'Try again'),
      isGone && pathOfId(item) !== null && link(href(path), `Open ${item} in the newest clustering`),
      isGone && isList && link(href(page, filters), 'Open this list in the newest clustering'),
      link(href(''), 'Go to the newest clustering'),
    ),
  ];
}

/** The problem, if there is one, is why the last token was dropped. */
export function signInPage(problem, submit) {
  return el(
    'div',
    { class: 'card sign-in' },
    heading('Sign in', 'Paste an analysis token of this site. It is kept until you close the tab.'),
    problem && el('p', { class: 'problem', role: 'alert' }, sentence(problem)),
    oneFieldForm({
      label: 'Token',
      input: { type: 'password', 'data-first': true },
      button: 'Sign in',
      submit,
    }),
  );
}
