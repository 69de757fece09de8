// What the page shows is in its address, after the "#", so that it can be reloaded and shared.

const address = () => new URLSearchParams(location.hash.slice(1));

/**
 * Returns the address with some fields changed. One that is undefined is left out.
 * @param {Record<string, string | undefined>} changes
 */
function addressWith(changes) {
  const fields = address();
  for (const [name, value] of Object.entries(changes)) {
    if (value === undefined) fields.delete(name);
    else fields.set(name, value);
  }
  return `#${fields}`;
}

/**
 * Changes the address without a new step in the tab's history.
 * @param {Record<string, string | undefined>} changes
 */
function amendAddress(changes) {
  history.replaceState(null, "", addressWith(changes));
  showTitle();
}

function showTitle() {
  const fields = address();
  const key = fields.get("key") && `${fields.get("entity")} ${fields.get("key")}`;
  const names = [key || fields.get("rule"), "rove", location.host];
  document.title = visible(names.filter(Boolean).join(" · "));
}
