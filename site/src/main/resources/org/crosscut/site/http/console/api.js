/** @fileoverview Calls the node that served the page. The token lasts as long as the tab. */

const storage = window.sessionStorage;
const TOKEN = 'crosscut.token';
const PATIENCE_MILLIS = 20000;

/** A call that failed. The status is 0 if the node did not answer. */
export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export function hasToken() {
  return storage.getItem(TOKEN) !== null;
}

export function keepToken(token) {
  storage.setItem(TOKEN, token);
}

export function forgetToken() {
  storage.removeItem(TOKEN);
}

/** The query string for the values that are set, with its question mark. */
export function queryOf(values) {
  const set = Object.entries(values).filter(([, value]) => value !== undefined && value !== null);
  return set.length === 0 ? '' : `?${new URLSearchParams(set)}`;
}

async function call(path, options) {
  // Encoding leaves a real token as it is, and keeps a mistyped one a legal header.
  const headers = { Authorization: `Bearer ${encodeURIComponent(storage.getItem(TOKEN) ?? '')}` };
  let reply;
  try {
    reply = await fetch(`v1/${path}`, { ...options, headers });
  } catch {
    throw new ApiError(0, 'this node does not answer');
  }
  if (!reply.ok) {
    const body = await reply.json().catch(() => ({}));
    throw new ApiError(reply.status, body.detail ?? `the node answered ${reply.status}`);
  }
  return reply;
}

export async function get(path, query = {}, patienceMillis = PATIENCE_MILLIS) {
  const reply = await call(path + queryOf(query), { signal: AbortSignal.timeout(patienceMillis) });
  return reply.json();
}

/** Like `get`, but null for a 404. */
export function find(path, query = {}) {
  return get(path, query).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
}

export async function post(path, body) {
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  return (await call(path, { method: 'POST', body: JSON.stringify(body), signal })).json();
}
