// The dialog in which verdicts are resolved, and how a resolution is shown.

const RESOLVE_TIMEOUT_MS = 120_000;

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
 * Asks how some verdicts were dealt with, and calls done once the cluster has stored that.
 * @param {{ids: string[], entity?: string, key?: string}} verdicts
 * @param {() => void} done
 */
function askToResolve(verdicts, done) {
  const [dialog, submit] = [byID("resolve", HTMLDialogElement), byID("resolve-submit", HTMLButtonElement)];
  const [note, token] = [byID("resolve-note", HTMLInputElement), byID("resolve-token", HTMLInputElement)];
  fill(part("resolve-title"), `Resolve ${plural(verdicts.ids.length, "verdict")}`);
  fill(part("resolve-error"));
  part("resolve-cancel").onclick = () => dialog.close();
  part("resolve-form").onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    const body = JSON.stringify({ ...verdicts, as: byID("resolve-as", HTMLSelectElement).value, note: note.value });
    const entered = token.value.trim();
    try {
      await call("v1/verdicts/resolve", AbortSignal.timeout(RESOLVE_TIMEOUT_MS), body, entered || undefined);
      if (entered) sessionStorage.setItem(TOKEN_ITEM, entered);
      [token.value, part("resolve-login").hidden] = ["", true];
      dialog.close();
      done();
    } catch (error) {
      fill(part("resolve-error"), `Not resolved: ${messageOf(error)}.`);
      if (refusedWith(error, 401, 403)) {
        part("resolve-login").hidden = false;
        token.focus();
      }
    } finally {
      submit.disabled = false;
    }
  };
  dialog.showModal();
}
