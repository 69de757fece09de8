// Calls to the node that served the page.

const TOKEN_ITEM = "rove-token";
const CALL_TIMEOUT_MS = 6000;
/** What has not been renewed for this long is called old. */
const SILENCE_MS = 5000;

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
 */
async function call(path, signal) {
  const token = sessionStorage.getItem(TOKEN_ITEM);
  // A header holds bytes, and the node compares the token's UTF-8.
  const headers = token
    ? { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(token))}` }
    : undefined;
  const response = await fetch(path, { headers, signal, cache: "no-store", redirect: "error" });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new Refusal(response.status, body.error ?? `status ${response.status}`);
}

/**
 * @template T
 * @param {string} path
 * @param {number} [timeoutMs]
 * @returns {Promise<T>}
 */
async function getJSON(path, timeoutMs = CALL_TIMEOUT_MS) {
  return (await call(path, AbortSignal.timeout(timeoutMs))).json();
}

/** Asks for the token, and resolves once one has been entered. */
function askForToken() {
  const form = part("login");
  const input = byID("token", HTMLInputElement);
  fill(part("login-error"), sessionStorage.getItem(TOKEN_ITEM) !== null && "The node refused that token.");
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
