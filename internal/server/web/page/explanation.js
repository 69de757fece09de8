// The explanation of the key that the address names after its "#".

const FINDINGS_SHOWN = 100;
const STOPS_SHOWN = 12;
/** A history with more events or a longer chain than these is drawn a window at a time, which leaves the marked events in view. */
const WHOLE_EVENTS = 40;
const WHOLE_DEPTH = 12;
const WINDOW_EVENTS = 9;
const EXPLAIN_TIMEOUT_MS = 20_000;
/** The least pause between two readings of the open key. */
const RECHECK_MS = 2000;

/** @param {{rule: string, trigger?: EventID}} instance */
const instanceName = ({ rule, trigger }) => (trigger ? `${rule} ${trigger.source}:${trigger.seq}` : rule);

/** @param {Finding | undefined} finding */
const nameOf = (finding) => (finding ? instanceName(finding) : "");

/** @type {(entity: string, key: string, verdict?: Verdict) => string} */
const keyLink = (entity, key, verdict) => addressWith({ entity, key, at: verdict && instanceName(verdict) });

/** @type {{finding: string, first: number} | undefined} the window of events that the user has paged to */
let chosen;

class KeyPanel {
  /** Counts loads, so that a slow answer can't replace a later one. */
  loads = 0;
  loading = 0;
  /** The answer that is shown, and when it was last read. */
  shown = "";
  checkedAt = 0;
  /** @type {Element | null} what had the focus before the panel opened */
  opener = null;
  byKeyboard = false;

  constructor() {
    addEventListener("hashchange", ({ oldURL }) => {
      const old = new URLSearchParams(new URL(oldURL).hash.slice(1));
      if (["entity", "key", "at"].some((name) => old.get(name) !== address().get(name))) void this.open();
    });
    part("feed-rows").onclick = ({ target }) => {
      if (target instanceof HTMLAnchorElement && target.hash === location.hash) void this.open();
    };
    addEventListener("keydown", (event) => {
      if (
        event.key === "Escape" &&
        !part("explanation").hidden &&
        !byID("resolve", HTMLDialogElement).open &&
        !(event.target instanceof Element && event.target.matches("input:not([type=range]), select"))
      )
        this.close();
    });
    part("key-refresh").onclick = () => this.load(true);
    part("key-close").onclick = () => this.close();
    part("lookup").onsubmit = (event) => {
      event.preventDefault();
      const link = keyLink(byID("lookup-entity", HTMLInputElement).value, byID("lookup-key", HTMLInputElement).value);
      if (location.hash === link) void this.open();
      location.hash = link;
    };
    setInterval(() => this.showAge(), 500);
    void this.poll();
  }

  async open() {
    const [entity, key, panel] = [address().get("entity"), address().get("key"), part("explanation")];
    const closes = !panel.hidden && !(entity && key);
    if (!panel.contains(document.activeElement) && !closes)
      [this.opener, this.byKeyboard] = [document.activeElement, !!document.activeElement?.matches(":focus-visible")];
    panel.hidden = !entity || !key;
    [this.shown, this.checkedAt] = ["", 0];
    this.loads++;
    if (closes) this.returnFocus();
    // A row that was opened by the keyboard stays in the list, for the focus to return to.
    part("feed-rows").toggleAttribute(
      "data-held",
      !panel.hidden && this.byKeyboard && part("feed-rows").contains(this.opener),
    );
    chosen = undefined;
    delete fill(part("event-detail"), "Select an event to see its attributes.").dataset["event"];
    if (panel.hidden) return;
    fill(part("key-name"), shorten(`${entity} ${key}`, 200));
    fill(part("key-facts"), "reading the trace logs…");
    showNotices([]);
    part("key-body").hidden = part("key-resolve").hidden = true;
    scrollTo(0, 0);
    part("key-name").focus();
    await this.load(true);
  }

  close() {
    location.hash = addressWith({ entity: undefined, key: undefined, at: undefined });
  }

  /** The row that opened the panel may have been drawn anew, or have left the list. For a mouse's user, a focused row would only hold the list. */
  returnFocus() {
    const id = this.opener?.getAttribute("data-verdict");
    const row = [...part("feed-rows").querySelectorAll("a")].find((link) => link.dataset["verdict"] === id);
    ((this.byKeyboard && row) || part(id ? "pause" : "lookup-key")).focus();
  }

  async poll() {
    for (let took = 0; ;) {
      await sleep(Math.max(RECHECK_MS, 2 * Math.min(took, RECHECK_MS)));
      const began = performance.now();
      if (!document.hidden && !part("explanation").hidden && !this.loading) await this.load(false);
      took = performance.now() - began;
    }
  }

  showAge() {
    const old = performance.now() - this.checkedAt > SILENCE_MS;
    const age = !this.checkedAt ? "" : old ? `as of ${secondsSince(this.checkedAt)} s ago` : "up to date";
    say(part("key-age"), age).className = old ? "violated" : "quiet";
  }

  /** @param {boolean} asked by the user, who gets a new drawing or the error */
  async load(asked) {
    const [entity, key, load] = [address().get("entity") ?? "", address().get("key") ?? "", ++this.loads];
    const path = `v1/monitors/${encodeURIComponent(entity)}/${encodeURIComponent(key)}`;
    this.loading++;
    try {
      // A browser would take these two names for steps in the path, however they are escaped.
      if ([entity, key].some((name) => name === "." || name === ".."))
        throw new Error("use rove explain for this name");
      const query = filterQuery().get("shadow") === "true" ? "?shadow=true" : "";
      /** @type {Explanation} */
      const x = await getJSON(`${path}/explanation${query}`, EXPLAIN_TIMEOUT_MS);
      if (load !== this.loads) return;
      const text = JSON.stringify(x);
      const draw = () => keepingFocus(() => showExplanation(x, address().get("at")));
      if (!this.shown) draw();
      else if (asked || text !== this.shown) keepingScroll(draw);
      [this.shown, this.checkedAt] = [text, performance.now()];
    } catch (error) {
      const unknown = refusedWith(error, 404);
      if (load !== this.loads || (this.shown && !asked && !unknown)) return; // the age shows it
      [this.shown, this.checkedAt] = ["", unknown ? performance.now() : 0];
      part("key-body").hidden = part("key-resolve").hidden = true;
      fill(part("key-facts"));
      showNotices([`No explanation: ${messageOf(error)}.`, ...(unknown ? lookupHints(entity, key) : [])]);
    } finally {
      this.loading--;
      this.showAge();
    }
  }
}

/**
 * Gives the focus back to the finding or event that had it before the panel was drawn anew.
 * @param {() => void} draw
 */
function keepingFocus(draw) {
  const name = document.activeElement?.getAttribute("data-name");
  draw();
  for (const element of name ? part("key-body").querySelectorAll("[data-name]") : []) {
    const focusable = element instanceof HTMLElement || element instanceof SVGElement;
    if (focusable && element.dataset["name"] === name) element.focus({ preventScroll: true });
  }
}

/** @param {() => void} draw */
function keepingScroll(draw) {
  const places = [part("findings"), part("diagram")].map((box) => ({ box, left: box.scrollLeft, top: box.scrollTop }));
  draw();
  for (const place of places) place.box.scrollTo(place);
  showHiddenMarks();
}

/**
 * Says why a name may have found no monitor.
 * @type {(entity: string, key: string) => string[]}
 */
function lookupHints(entity, key) {
  const entities = [...byID("entities", HTMLDataListElement).options].map((option) => option.value);
  if (entities.length > 0 && !entities.includes(entity))
    return [`No rules are for the entity "${shorten(entity, 80)}", only for ${shorten(entities.join(", "), 200)}.`];
  if (key !== key.trim()) return ["The key begins or ends with a space, which counts."];
  return ["Either this key has had no event, or it has expired."];
}

/** @param {string[]} texts */
function showNotices(texts) {
  fill(part("key-notices"), ...texts.map((text) => html("p", { class: "notice" }, text)));
}

/**
 * @param {Explanation} x
 * @param {string | null} wanted the instance to select
 */
function showExplanation(x, wanted) {
  const facts = [
    x.status,
    plural(x.events_taken, "event"),
    plural(x.hops, "hop"),
    x.host && `last at ${x.host}`,
    x.holders && `stored on ${x.holders.join(" and ")}`,
    x.rules_version && `rules version ${x.rules_version}`,
  ];
  fill(part("key-facts"), facts.filter(Boolean).join(" · "));
  const awaited = x.awaited.map((a) => a.text);
  if (awaited.length > 4) awaited.splice(3, Infinity, `It waits for ${count(awaited.length - 3)} more.`);
  const selected = x.findings.find((f) => instanceName(f) === wanted || f.verdict_id === wanted);
  const lacking = wanted && !selected ? [`This key has no finding ${wanted}.`] : [];
  showNotices([...lacking, ...x.gaps, ...(x.hints ?? []), ...awaited]);
  const stops = x.route.slice(-STOPS_SHOWN).map((stop) => stop.node);
  fill(part("route"), stops.length > 0 && `route ${x.route.length > STOPS_SHOWN ? "… → " : ""}${stops.join(" → ")}`);
  part("key-body").hidden = false;
  // A "*" comes first and marks no event.
  const marked = x.findings.find((f) => f.marks.length > 0 && f.outcome === x.findings[0]?.outcome);
  showFindings(x, selected ?? marked ?? x.findings[0]);
  if (lacking.length > 0) part("key-resolve").hidden = true; // the user has not chosen the one that is shown
}

/**
 * @param {Explanation} x
 * @param {Finding | undefined} selected
 */
function showFindings(x, selected) {
  const cards = new Map(
    x.findings.filter((f, i) => i < FINDINGS_SHOWN || f === selected).map((f) => [f, findingCard(f)]),
  );
  /** @param {Finding | undefined} finding */
  const select = (finding) => {
    for (const [f, card] of cards) card.ariaCurrent = String(f === finding);
    const id = finding?.outcome !== "satisfied" && finding?.verdict_id;
    part("key-resolve").hidden = !id;
    const what = `${finding?.rule} of ${shorten(`${x.entity} ${x.key}`, 200)}`;
    part("key-resolve").onclick = () => id && askToResolve(what, { ids: [id], entity: x.entity, key: x.key });
    const marked = (finding?.marks[0]?.event ?? 0) - Math.floor(WINDOW_EVENTS / 2);
    showWindow(x.events, chosen?.finding === nameOf(finding) ? chosen.first : marked, finding);
  };
  for (const [f, card] of cards) {
    card.onclick = () => {
      amendAddress({ at: instanceName(f) });
      chosen = undefined;
      select(f);
    };
  }
  const hidden = x.findings.length - cards.size;
  fill(
    part("findings"),
    ...cards.values(),
    hidden > 0 && html("p", { class: "empty quiet" }, `rove explain --all shows ${count(hidden)} more.`),
    !selected && html("p", { class: "empty quiet" }, "No rule has been triggered or violated."),
  );
  select(selected);
  part("findings").scrollTo(0, (selected && cards.get(selected)?.offsetTop) ?? 0);
}

/** @param {Finding} f */
function findingCard(f) {
  return html(
    "button",
    { class: "finding", "data-name": instanceName(f) },
    html("span", {}, badge(f.outcome), " ", html("b", {}, f.rule), f.rule === "*" && ` ${MARK_MEANING}`),
    resolutionNote(f.resolution),
    f.shadow && html("span", { class: "quiet" }, "This is a shadow rule, so it raises no alert."),
    ...Object.entries(f.annotations ?? {}).map(([name, text]) => html("span", { class: "more" }, `${name}: ${text}`)),
    f.definition && html("code", { class: "more" }, f.definition),
    ...f.causes.map((cause) => html("span", { "data-cause": cause.kind }, cause.text)),
    f.message &&
      html(
        "span",
        { class: f.causes.length ? "quiet more" : "quiet" },
        f.causes.length > 0 && "The monitor said: ",
        f.message,
      ),
  );
}

/**
 * @param {GraphEvent[]} events
 * @param {number} from
 * @param {Finding | undefined} finding
 */
function showWindow(events, from, finding) {
  const whole = events.length <= WHOLE_EVENTS && depthsOf(events, []).every((depth) => depth < WHOLE_DEPTH);
  const last = whole ? 0 : events.length - WINDOW_EVENTS;
  /** @param {number} to */
  const page = (to) => {
    chosen = { finding: nameOf(finding), first: Math.max(0, Math.min(to, last)) };
    showWindow(events, to, finding);
  };
  const first = Math.max(0, Math.min(from, last));
  part("pager").hidden = last === 0;
  fill(
    part("page-range"),
    `events ${count(first + 1)} to ${count(first + WINDOW_EVENTS)} of ${count(events.length)}, and the marked ones`,
  );
  Object.assign(part("earlier"), {
    disabled: first === 0,
    onclick: () => page(first - WINDOW_EVENTS),
  });
  Object.assign(part("later"), {
    disabled: first === last,
    onclick: () => page(first + WINDOW_EVENTS),
  });
  const slider = byID("position", HTMLInputElement);
  Object.assign(slider, { max: last, value: first, oninput: () => page(slider.valueAsNumber) });
  drawDiagram(events, (place) => last === 0 || (place >= first && place < first + WINDOW_EVENTS), finding);
}
