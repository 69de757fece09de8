// The explanation of the key that the address names after its "#".

const FINDINGS_SHOWN = 100;
const STOPS_SHOWN = 12;
/** A history of more than WHOLE_EVENTS is drawn a window at a time, which leaves the marked events in view. */
const WHOLE_EVENTS = 40;
const WINDOW_EVENTS = 9;
const EXPLAIN_TIMEOUT_MS = 20_000;
/** How often the open key's monitor is asked whether it has changed. */
const RECHECK_MS = 2000;

/** @param {{rule: string, trigger?: EventID}} instance */
const instanceName = ({ rule, trigger }) => (trigger ? `${rule} ${trigger.source}:${trigger.seq}` : rule);

/** @type {(entity: string, key: string, verdict?: Verdict) => string} */
const keyLink = (entity, key, verdict) => addressWith({ entity, key, at: verdict && instanceName(verdict) });

class KeyPanel {
  /** Counts loads, so that a slow answer can't replace a later one. */
  loads = 0;
  /** The monitor as it was when the explanation was read, and when that was last found to hold. */
  shown = "";
  checkedAt = 0;
  /** @type {Element | null} what had the focus before the panel opened */
  opener = null;

  constructor() {
    addEventListener("hashchange", () => void this.open());
    addEventListener("keydown", (event) => event.key === "Escape" && !part("explanation").hidden && this.close());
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
    if (!panel.contains(document.activeElement) && !closes) this.opener = document.activeElement;
    panel.hidden = !entity || !key;
    [this.shown, this.checkedAt] = ["", 0];
    this.loads++;
    if (closes) this.returnFocus();
    if (panel.hidden) return;
    fill(part("key-name"), shorten(`${entity} ${key}`, 200));
    fill(part("key-facts"), "reading the trace logs…");
    showNotices([]);
    part("key-body").hidden = true;
    scrollTo(0, 0);
    part("key-name").focus();
    await this.load(true);
  }

  close() {
    location.hash = addressWith({ entity: undefined, key: undefined, at: undefined });
  }

  /** The row that opened the panel may have been drawn anew, or have left the list. */
  returnFocus() {
    const id = this.opener?.getAttribute("data-verdict");
    const row = [...part("feed-rows").querySelectorAll("a")].find((link) => link.dataset["verdict"] === id);
    (row ?? part(id ? "pause" : "lookup-key")).focus();
  }

  async poll() {
    for (;;) {
      await sleep(RECHECK_MS);
      if (!document.hidden && this.checkedAt) await this.load(false);
    }
  }

  showAge() {
    const old = performance.now() - this.checkedAt > SILENCE_MS;
    const age = !this.checkedAt ? "" : old ? `as of ${secondsSince(this.checkedAt)} s ago` : "up to date";
    say(part("key-age"), age).className = old ? "violated" : "quiet";
  }

  /** @param {boolean} always read the trace logs even if the monitor has not changed */
  async load(always) {
    const [entity, key, load] = [address().get("entity") ?? "", address().get("key") ?? "", ++this.loads];
    const path = `v1/monitors/${encodeURIComponent(entity)}/${encodeURIComponent(key)}`;
    try {
      // A browser would take these two names for steps in the path, however they are escaped.
      if ([entity, key].some((name) => name === "." || name === ".."))
        throw new Error("use rove explain for this name");
      /** @type {Monitor | undefined} the trace logs may know a key that has no monitor yet */
      const m = await getJSON(path).catch((error) =>
        always || refusedWith(error, 404) ? undefined : Promise.reject(error),
      );
      const now = m ? `${m.status} ${m.events} ${m.verdicts.length}` : "none";
      if (load !== this.loads) return;
      if (always || now !== this.shown) {
        this.shown = now;
        /** @type {Explanation} */
        const x = await getJSON(`${path}/explanation`, EXPLAIN_TIMEOUT_MS);
        if (load !== this.loads) return;
        keepingFocus(() => showExplanation(x, address().get("at")));
      }
      this.checkedAt = performance.now();
    } catch (error) {
      if (load !== this.loads) return;
      if (!refusedWith(error, 404)) this.shown = "";
      if (!always && !refusedWith(error, 404)) return; // the age shows it
      this.checkedAt = performance.now();
      part("key-body").hidden = true;
      fill(part("key-facts"));
      showNotices([`No explanation: ${messageOf(error)}.`]);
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
  showNotices([...x.gaps, ...(x.hints ?? []), ...awaited]);
  const stops = x.route.slice(-STOPS_SHOWN).map((stop) => stop.node);
  fill(part("route"), stops.length > 0 && `route ${x.route.length > STOPS_SHOWN ? "… → " : ""}${stops.join(" → ")}`);
  fill(part("event-detail"), "Select an event to see its attributes.");
  part("key-body").hidden = false;
  showFindings(x, x.findings.find((f) => instanceName(f) === wanted) ?? x.findings[0]);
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
    showWindow(x.events, (finding?.marks[0]?.event ?? 0) - Math.floor(WINDOW_EVENTS / 2), finding);
  };
  for (const [f, card] of cards) {
    card.onclick = () => {
      amendAddress({ at: instanceName(f) });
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
  const last = events.length > WHOLE_EVENTS ? events.length - WINDOW_EVENTS : 0;
  const first = Math.max(0, Math.min(from, last));
  part("pager").hidden = last === 0;
  fill(
    part("page-range"),
    `events ${count(first + 1)} to ${count(first + WINDOW_EVENTS)} of ${count(events.length)}, and the marked ones`,
  );
  Object.assign(part("earlier"), {
    disabled: first === 0,
    onclick: () => showWindow(events, first - WINDOW_EVENTS, finding),
  });
  Object.assign(part("later"), {
    disabled: first === last,
    onclick: () => showWindow(events, first + WINDOW_EVENTS, finding),
  });
  const slider = byID("position", HTMLInputElement);
  Object.assign(slider, { max: last, value: first, oninput: () => showWindow(events, slider.valueAsNumber, finding) });
  drawDiagram(events, (place) => last === 0 || (place >= first && place < first + WINDOW_EVENTS), finding);
}
