/** @fileoverview Calls the node that served the page. The token lasts as long as the tab. */

const storage = window.sessionStorage;
const TOKEN = 'crosscut.token';
const PATIENCE_MILLIS = 20000;
const AMOUNTS = ['amount', 'paid_here', 'received_here', 'paid_abroad', 'received_abroad'];

/** A call that failed. The status is 0 if the node did not answer. */
export class ApiError extends Error {
  /** `inClustering` says that the node had the clustering, and lacked only what was asked of it. */
  constructor(status, detail, inClustering = false, conflict = null) {
    super(detail);
    /** If a decision was refused for what stands now, `{notes, etag}`. */
    this.conflict = conflict;
    this.status = status;
    this.inClustering = inClustering;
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
    reply = await fetch(`v1/${path}`, { ...options, headers: { ...options.headers, ...headers } });
  } catch {
    throw new ApiError(0, 'this node does not answer');
  }
  if (!reply.ok) {
    const body = await reply.json().catch(() => ({}));
    const detail = body.detail ?? `the node answered ${reply.status}`;
    const etag = reply.headers.get('ETag');
    const conflict = etag && [409, 412].includes(reply.status) ? { notes: body.notes ?? [], etag } : null;
    throw new ApiError(reply.status, detail, reply.headers.has('Crosscut-Clustering'), conflict);
  }
  return reply;
}

/** Adds the `etag` of the notes in a reply, and whether its node may be `behind`. */
function withMarks(body, { headers }) {
  return { ...body, etag: headers.get('ETag'), behind: headers.has('Crosscut-Behind') };
}

export async function get(path, query = {}, patienceMillis = PATIENCE_MILLIS) {
  const reply = await call(path + queryOf(query), { signal: AbortSignal.timeout(patienceMillis) });
  return withMarks(await reply.json(), reply);
}

/** Like `get`, but amounts are their digits, of which a float keeps only 15. */
export async function getExactly(path) {
  const reply = await call(path, { signal: AbortSignal.timeout(PATIENCE_MILLIS) });
  const body = JSON.parse(await reply.text(), (field, value, ...[context]) =>
    typeof value === 'number' && AMOUNTS.includes(field) ? (context?.source ?? value) : value,
  );
  return withMarks(body, reply);
}

/** Like `get`, but null for a 404. */
export function find(path, query = {}) {
  return get(path, query).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
}

/** Null only if the clustering lacks the thing. It is an error if the clustering itself is gone. */
export function findInClustering(path, query) {
  return get(path, query).catch((error) =>
    error.status === 404 && error.inClustering ? null : Promise.reject(error),
  );
}

/** A whole file. A download that breaks off is an error, and gives no part. */
export async function getFile(path, query) {
  return (await call(path + queryOf(query), {})).blob();
}

/** With an `etag`, it is done only if the notes are still those that came with that. */
export function post(path, body, etag = null) {
  return send(path, body, etag ? { 'If-Match': etag, Prefer: 'handling=strict' } : {});
}

/** It is done once, however often it is sent with this key. */
export function postOnce(path, body, key) {
  return send(path, body, { 'Idempotency-Key': key });
}

async function send(path, body, headers) {
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  return (await call(path, { method: 'POST', body: JSON.stringify(body), signal, headers })).json();
}
