/**
 * @fileoverview The console's entry point: it signs in, draws the page that the address names, and
 * watches the node's status.
 *
 *   pages                                               which page an address shows
 *   overview, candidates, clusters, accounts, rounds    the pages
 *   frame, notices                                      what surrounds them
 *   parts, table, columns, bars, scatter, ring          what they are made of
 *   api, address, dom, format                           plumbing
 */

import { forgetLookUps } from './accounts.js';
import { currentAddress, href, takeLinkedToken } from './address.js';
import { find, forgetToken, get, hasToken, keepToken } from './api.js';
import { showBareHeader, showBusy, showHeader, showPage } from './frame.js';
import { clearNotices, showNotices } from './notices.js';
import { pageOf, signInPage, tabsOf, troublePage } from './pages.js';
import { showsRunningRound } from './rounds.js';

const IDLE_POLL_MILLIS = 1000;
const ROUND_POLL_MILLIS = 250;
const STATUS_PATIENCE_MILLIS = 4000;

let session = null;
let status = null;
let manifest = null;

/** Counts drawings, so that a slow reply cannot replace a later page. */
let turn = 0;

function dropSession() {
  turn++;
  session = status = manifest = null;
  forgetLookUps();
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
  const [{ name, roles }, { site, node }] = await Promise.all([get('token'), get('status')]);
  return { name, roles, site, node, atBank: site !== 'hub', refresh: draw };
}

/** Fills in `loaded` as it goes, so that a page that fails still has its header. */
async function load(address, loaded) {
  loaded.session ??= await openSession();
  loaded.status = await get('status');
  const pinned = address.query.in;
  loaded.manifest = await (pinned
    ? get(`clusterings/${encodeURIComponent(pinned)}`)
    : find('clusterings/latest'));
  const base = `clusterings/${loaded.manifest?.id}`;
  return pageOf({ ...loaded.session, address, manifest: loaded.manifest, base });
}

async function draw() {
  const mine = ++turn;
  const address = currentAddress();
  const loaded = { session, status: null, manifest: null };
  let failure = null;
  showBusy();
  const content = await load(address, loaded).catch((error) =>
    troublePage((failure = error), draw),
  );
  if (mine !== turn) return;
  if (failure?.status === 401) {
    signOut(failure.message);
    return;
  }
  ({ session, status, manifest } = loaded);
  if (session !== null) {
    const within = manifest !== null && manifest.id < status.latest ? manifest.id : null;
    showHeader(session, tabsOf(session, address, within), () => signOut(null));
    showNotices(status, manifest);
  }
  showPage(content, session?.site);
}

/** A page that is being worked from is never swapped: it gets a banner instead. */
function isOutdated(before, now) {
  const { page, query } = currentAddress();
  if (before === null) return manifest === null;
  if (page === 'rounds' && showsRunningRound() !== (now.stage !== '')) return true;
  return (
    before.latest !== now.latest &&
    (manifest === null || (['', 'rounds'].includes(page) && !query.in))
  );
}

async function checkStatus() {
  const mine = turn;
  let failure = null;
  const now = await get('status', {}, STATUS_PATIENCE_MILLIS).catch((error) => {
    failure = error;
    return null;
  });
  if (mine !== turn) return;
  if (failure?.status === 401) {
    signOut(failure.message);
  } else if (now !== null && isOutdated(status, now)) {
    await draw();
  } else {
    status = now ?? status;
    showNotices(now, manifest);
  }
}

async function watch() {
  if (session !== null && !document.hidden) await checkStatus();
  setTimeout(watch, status?.stage ? ROUND_POLL_MILLIS : IDLE_POLL_MILLIS);
}

function navigate() {
  const linked = takeLinkedToken();
  if (linked !== null) signIn(linked);
  else if (hasToken()) draw();
  else signOut(null);
}

function searchOnSlash(event) {
  if (event.key === '/' && session?.atBank && !event.target.matches('input')) {
    event.preventDefault();
    location.hash = href('accounts', { in: currentAddress().query.in });
    document.querySelector('[data-first]')?.focus();
  }
}

window.addEventListener('hashchange', navigate);
window.addEventListener('keydown', searchOnSlash);
navigate();
watch();
