// The dialog in which verdicts are resolved, and how a resolution is shown.

const RESOLVE_TIMEOUT_MS = 120_000;
const NOTE_BYTES = 500;

/** @param {Resolution | undefined} r */
const resolutionNote = (r) =>
  r &&
  html(
    "span",
    { class: "resolution" },
    html("span", { class: "badge pending" }, r.as),
    " ",
    r.note && `${r.note} `,
    quiet(timeOrDate(r.time)),
  );

/**
 * Asks how some verdicts were dealt with, and has the cluster store that.
 * @param {string} what they are, for the title
 * @param {{ids: string[], entity?: string, key?: string}} verdicts
 */
function askToResolve(what, verdicts) {
  const [dialog, form] = [byID("resolve", HTMLDialogElement), byID("resolve-form", HTMLFormElement)];
  const [note, token] = [byID("resolve-note", HTMLInputElement), byID("resolve-token", HTMLInputElement)];
  const [submit, closed] = [byID("resolve-submit", HTMLButtonElement), new AbortController()];
  form.reset();
  [submit.disabled, part("resolve-login").hidden] = [false, true];
  fill(part("resolve-title"), `Resolve ${what}`);
  fill(part("resolve-error"));
  dialog.onclose = () => closed.abort();
  part("resolve-cancel").onclick = () => dialog.close();
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (new TextEncoder().encode(note.value).length > NOTE_BYTES) {
      fill(part("resolve-error"), `Not resolved: a note has at most ${NOTE_BYTES} bytes.`);
      return;
    }
    submit.disabled = true;
    const body = JSON.stringify({ ...verdicts, as: byID("resolve-as", HTMLSelectElement).value, note: note.value });
    const entered = token.value.trim();
    const signal = AbortSignal.any([closed.signal, AbortSignal.timeout(RESOLVE_TIMEOUT_MS)]);
    try {
      await call("v1/verdicts/resolve", signal, body, entered || undefined);
      if (entered) sessionStorage.setItem(TOKEN_ITEM, entered);
      if (!closed.signal.aborted) dialog.close();
      reloadVerdicts();
    } catch (error) {
      if (!closed.signal.aborted) showResolveFailure(error); // or else the dialog may be another verdict's by now
    }
  };
  dialog.showModal();
}

/** @param {unknown} error */
function showResolveFailure(error) {
  const refused = error instanceof Refusal && error.status < 500;
  const fate = refused ? "Not resolved" : "The resolution may have been stored, and can safely be sent again";
  fill(part("resolve-error"), `${fate}: ${messageOf(error)}.`);
  byID("resolve-submit", HTMLButtonElement).disabled = false;
  if (refusedWith(error, 401, 403)) {
    part("resolve-login").hidden = false;
    part("resolve-token").focus();
  }
}
