// Calls to the node that served the page.

const TOKEN_ITEM = "rove-token";
const CALL_TIMEOUT_MS = 6000;
/** What has not been renewed for this long is called old. */
const SILENCE_MS = 5000;

/** The node's clock, less performance.now. The browser's own may be wrong. */
let nodeEpoch = performance.timeOrigin;

const nodeNow = () => nodeEpoch + performance.now();

/** @param {Response} response */
function noteNodeTime(response) {
  nodeEpoch = Date.parse(response.headers.get("Date") ?? "") - performance.now() || nodeEpoch;
}

class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @type {(error: unknown, ...statuses: number[]) => boolean} */
const refusedWith = (error, ...statuses) => error instanceof Refusal && statuses.includes(error.status);

/**
 * Paths are relative, so that the page works behind a proxy's prefix.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {string} [body] to post
 */
async function call(path, signal, body, token = sessionStorage.getItem(TOKEN_ITEM)) {
  // A header holds bytes, and the node compares the token's UTF-8.
  const headers = token
    ? { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token))}` }
    : undefined;
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body,
    headers,
    signal,
    cache: "no-store",
    redirect: "error",
  });
  noteNodeTime(response);
  if (response.ok) return response;
  const refusal = await response.json().catch(() => ({}));
  throw new Refusal(response.status, refusal.error ?? `status ${response.status}`);
}

/**
 * @template T
 * @param {string} path
 * @param {number} [timeoutMs]
 * @returns {Promise<T>}
 */
async function getJSON(path, timeoutMs = CALL_TIMEOUT_MS) {
  return JSON.parse(
    await (await call(path, AbortSignal.timeout(timeoutMs))).text(),
    path.includes("/search") ? keepDigits : undefined,
  );
}

/**
 * Leaves as text a number that would be rounded, such as a recorded id or amount.
 * @type {(name: string, value: unknown, context?: {source?: string}) => unknown}
 */
const keepDigits = (_, value, context) =>
  typeof value === "number" && String(value) !== context?.source ? (context?.source ?? value) : value;

/**
 * Asks for the token, and resolves once one has been entered.
 * @param {boolean} known whether the node knew the last one
 */
function askForToken(known) {
  const form = part("login");
  const input = byID("token", HTMLInputElement);
  const why = known ? "The node knows that token, but it may not read." : "The node refused that token.";
  fill(part("login-error"), sessionStorage.getItem(TOKEN_ITEM) !== null && why);
  sessionStorage.removeItem(TOKEN_ITEM);
  form.hidden = false;
  input.focus();
  return new Promise((entered) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem(TOKEN_ITEM, input.value.trim());
      input.value = "";
      form.hidden = true;
      entered(undefined);
    };
  });
}
