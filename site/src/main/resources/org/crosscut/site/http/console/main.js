/**
 * @fileoverview The console's entry point: it signs in, draws the page that the address names, and
 * watches the node's status.
 *
 *   pages                                      which page an address shows
 *   overview, flows, candidates, evidence,
 *   unlisted, groups, clusters, accounts, watchlist,
 *   cases, alerts, traces, rounds, clusterings the pages
 *   leads, decisions, notes, question          what all leads share
 *   freshness                                  how new the transfers are
 *   picture, layers                            the drawing of a flow
 *   frame, notices                             what surrounds them
 *   parts, table, columns, bars, scatter, ring what they are made of
 *   api, address, dom, format                  plumbing
 */

import { forgetLookUps } from './accounts.js';
import { currentAddress, href, remember, rewrite, takeLinkedToken, visit } from './address.js';
import { find, forgetToken, get, hasToken, keepToken } from './api.js';
import { forgetWatched } from './decisions.js';
import { closeDialog, isBusy, showBareHeader, showBusy, showHeader, showPage } from './frame.js';
import { clearNotices, showNotices } from './notices.js';
import { homeOf, isGeneral, pageOf, signInPage, tabsOf, troublePage } from './pages.js';
import { forgetDrafts } from './question.js';
import { roundsHaveChanged } from './rounds.js';
import { fitTables } from './table.js';

const IDLE_POLL_MILLIS = 1000;
const ROUND_POLL_MILLIS = 250;
const DECISIONS_POLL_MILLIS = 3000;
const LEVEL_THAT_KEEPS_NOTES = 4;
const STATUS_PATIENCE_MILLIS = 4000;

let session = null;
let status = null;
let view = null;
let decisionsAskedAt = 0;

/** Counts drawings, so that a slow reply cannot replace a later page. */
let turn = 0;

function dropSession() {
  turn++;
  session = status = view = null;
  closeDialog();
  forgetLookUps();
  forgetWatched();
  forgetDrafts();
  clearNotices();
  showBareHeader();
}

function signIn(token) {
  dropSession();
  keepToken(token.trim());
  return draw();
}

function signOut(problem) {
  dropSession();
  forgetToken();
  showPage(signInPage(problem, signIn), null);
}

async function openSession() {
  const [{ name, roles }, { site, node, bank }] = await Promise.all([get('token'), get('status')]);
  return { name, roles, site, node, atBank: bank, refresh: draw };
}

/** Fills in `loaded` as it goes, so that a page that fails still has its header. */
async function load(loaded, isCurrent) {
  loaded.session ??= await openSession();
  const home = homeOf(loaded.session);
  if (home !== null && currentAddress().page === '') history.replaceState(null, '', href(home));
  const address = currentAddress();
  loaded.status = await get('status');
  const manifest = await manifestAt(address);
  if (isCurrent() && manifest !== null && !isGeneral(address)) {
    if (address.page === '' && !address.query.in) remember({ follows: true });
    rewrite(href(address.path, { ...address.query, in: manifest.id }));
  }
  await learnBanks(loaded.session, manifest);
  const keepsNotes = loaded.status.level?.site >= LEVEL_THAT_KEEPS_NOTES;
  loaded.view = { ...loaded.session, keepsNotes, address, manifest, base: `clusterings/${manifest?.id}` };
  const content = await pageOf(loaded.view);
  const { sameInNewer } = loaded.view;
  if (isCurrent() && sameInNewer) rewrite(href(sameInNewer, currentAddress().query));
  return content;
}

/** Notes all that ever were members, by number. A node that is catching up may not say. */
async function learnBanks(known, manifest) {
  if (Object.keys(manifest?.cuts ?? {}).every((bank) => known.everyBank?.includes(bank))) return;
  const members = await get('members').catch(() => null);
  if (members) known.everyBank = members.banks.map(({ name }) => name);
}

/** An address that names no clustering shows the newest. So does a visit that follows the rounds. */
async function manifestAt({ query }) {
  if (query.in === undefined) return find('clusterings/latest');
  const path = `clusterings/${encodeURIComponent(query.in)}`;
  return visit().follows ? ((await find(path)) ?? find('clusterings/latest')) : get(path);
}

async function draw() {
  const mine = ++turn;
  const loaded = { session, status: null, view: null };
  let failure = null;
  showBusy();
  const content = await load(loaded, () => mine === turn).catch((error) =>
    troublePage((failure = error), draw),
  );
  if (mine !== turn) return;
  if (failure?.status === 401) {
    signOut(failure.message);
    return;
  }
  ({ session, status, view } = loaded);
  if (session !== null) {
    const tabs = tabsOf(session, currentAddress(), view?.manifest?.id, status?.latest);
    showHeader(session, tabs, () => signOut(null));
    showNotices(status, view);
  }
  showPage(content, session?.site);
}

/** A page that is being worked from keeps its clustering: it gets a banner instead. */
async function isOutdated(before, now) {
  const address = currentAddress();
  const hasClustering = Boolean(view?.manifest);
  if (before === null) return !hasClustering;
  const follows = isGeneral(address) || visit().follows;
  // These show no clustering, and a report may be half typed.
  if (['alerts', 'traces'].includes(address.page)) return false;
  if (before.latest !== now.latest && (follows || !hasClustering)) return true;
  if (address.page !== 'rounds' || session.atBank) return false;
  // A request that was turned down because of a site must not say so once that site is back.
  if (now.unreachable.length < before.unreachable.length) return true;
  return roundsHaveChanged().catch(() => false);
}

function lookForNews() {
  if (Date.now() - decisionsAskedAt < DECISIONS_POLL_MILLIS) return;
  decisionsAskedAt = Date.now();
  view?.lookForNews?.().catch(() => {});
}

/** A redrawing would put another row's button there, or answer a question with another page. */
function isDeciding() {
  return document.querySelector('dialog, [data-asks]:hover') !== null;
}

async function checkStatus() {
  const mine = turn;
  let failure = null;
  const now = await get('status', {}, STATUS_PATIENCE_MILLIS).catch((error) => {
    failure = error;
    return null;
  });
  const outdated = mine === turn && now !== null && (await isOutdated(status, now));
  if (mine !== turn || isBusy()) return;
  if (failure?.status === 401) {
    signOut(failure.message);
  } else if (outdated && !isDeciding()) {
    if (visit().follows) rewrite(href(''));
    await draw();
  } else {
    if (!outdated) status = now ?? status;
    showNotices(now, view);
    lookForNews();
  }
}

async function watch() {
  if (session !== null && !document.hidden) await checkStatus();
  setTimeout(watch, status?.stage ? ROUND_POLL_MILLIS : IDLE_POLL_MILLIS);
}

function navigate() {
  closeDialog();
  const linked = takeLinkedToken();
  if (linked !== null) signIn(linked);
  else if (hasToken()) draw();
  else signOut(null);
}

function searchOnSlash(event) {
  if (event.key === '/' && session?.atBank && !event.target.closest('input, dialog')) {
    event.preventDefault();
    location.hash = href('accounts', { in: view?.manifest?.id });
    document.querySelector('[data-first]')?.focus();
  }
}

function rememberPlace(event) {
  if (isBusy()) return;
  const link = event.target.closest?.('main a')?.getAttribute('href');
  remember({ scroll: window.scrollY, ...(link && { link }) });
}

history.scrollRestoration = 'manual';
// Unlike hashchange, this also fires between two visits to one address.
window.addEventListener('popstate', navigate);
window.addEventListener('click', rememberPlace);
window.addEventListener('scrollend', rememberPlace);
window.addEventListener('resize', fitTables);
window.addEventListener('keydown', searchOnSlash);
navigate();
watch();
