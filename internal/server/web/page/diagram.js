// The space-time diagram: a line for each source, with causal order running to the right.

const LANE_HEIGHT = 42;
const SOURCE_LETTERS = 28;

/** @typedef {Point & {event: GraphEvent}} Spot */

/** @param {GraphEvent} e */
const eventName = (e) => `${e.source}:${e.run ? `${e.seq - e.run + 1}..` : ""}${e.seq}`;

/**
 * @param {GraphEvent[]} events
 * @param {(place: number) => boolean} inWindow the events to draw, beside the marked ones
 * @param {Finding | undefined} finding
 */
function drawDiagram(events, inWindow, finding) {
  const box = part("diagram");
  const roles = new Map(finding?.marks.map((mark) => [mark.event, mark.role]));
  /** @param {number} place */
  const shown = (place) => roles.has(place) || inWindow(place);
  const letters = Math.max(...events.filter((_, place) => shown(place)).map((e) => e.source.length), 0);
  const margin = Math.ceil(28 + 7.3 * Math.min(letters, SOURCE_LETTERS));
  const { spots, lanes, width } = layOut(events, shown, box.clientWidth - margin);
  const height = lanes.size * LANE_HEIGHT + 16;
  const arrow = svg(
    "marker",
    {
      id: "arrow",
      viewBox: "0 0 8 8",
      refX: 7,
      refY: 4,
      markerWidth: 8,
      markerHeight: 8,
      markerUnits: "userSpaceOnUse",
      orient: "auto",
    },
    svg("path", { d: "M0 0L8 4L0 8z" }),
  );
  const sources = svg("svg", { class: "sources", width: margin, height });
  const plot = svg("svg", { width, height, role: "group", "aria-label": "Events in causal order" }, arrow);
  for (const [source, y] of lanes) {
    sources.append(svg("text", { x: 16, y: y + 4 }, shorten(source, SOURCE_LETTERS), svg("title", {}, source)));
    plot.append(svg("line", { class: "lane", x1: 0, x2: width - 16, y1: y, y2: y }));
  }
  for (const to of spots.values()) {
    const before = to.event.follows.map((place) => spots.get(place));
    for (const from of before) if (from) plot.append(svg("path", { class: "edge", d: edgePath(from, to) }));
    if (before.includes(undefined))
      plot.append(svg("path", { class: "edge stub", d: `M${to.x - 38} ${to.y + 14}L${to.x - 10} ${to.y + 4}` }));
  }
  for (const { link } of finding?.causes ?? []) {
    const [from, to] = link ? [spots.get(link.from), spots.get(link.to)] : [];
    if (!from || !to) continue;
    plot.append(
      svg("path", { class: "gap", d: edgePath(from, to) }),
      svg("text", { class: "gap-label offender", x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 + 4 }, "no link"),
    );
  }
  for (const [place, spot] of spots) plot.append(eventDot(spot, roles.get(place) ?? "plain"));
  fill(box, sources, plot);
  const focus = spots.get(finding?.marks[0]?.event ?? 0);
  box.scrollTo((focus?.x ?? 0) - (box.clientWidth - margin) * 0.75, (focus?.y ?? 0) - box.clientHeight / 2);
}

/**
 * Puts each event to the right of all that it follows.
 * @param {GraphEvent[]} events
 * @param {(place: number) => boolean} shown
 * @param {number} room
 */
function layOut(events, shown, room) {
  /** @type {number[]} */
  const depths = [];
  for (const e of events) depths.push(e.follows.reduce((depth, place) => Math.max(depth, (depths[place] ?? 0) + 1), 0));
  const columns = [...new Set(depths.filter((_, place) => shown(place)))].sort((a, b) => a - b);
  const step = Math.min(150, Math.max(62, (room - 16) / columns.length));
  /** @type {Map<string, number>} */
  const lanes = new Map();
  /** @type {Map<number, Spot>} */
  const spots = new Map();
  events.forEach((event, place) => {
    if (!shown(place)) return;
    const y = lanes.get(event.source) ?? lanes.size * LANE_HEIGHT + 36;
    lanes.set(event.source, y);
    spots.set(place, { event, y, x: (columns.indexOf(depths[place] ?? 0) + 0.5) * step });
  });
  return { spots, lanes, width: Math.floor(Math.max(room, columns.length * step + 16)) };
}

/** @type {(from: Point, to: Point) => string} */
function edgePath(from, to) {
  const [start, end] = [from.x + 7, to.x - 10];
  const pull = Math.max(30, Math.abs(end - start) / 2);
  return from.y === to.y
    ? `M${start} ${from.y}H${end}`
    : `M${start} ${from.y}C${start + pull} ${from.y} ${end - pull} ${to.y} ${end} ${to.y}`;
}

/**
 * @param {Spot} spot
 * @param {string} role
 */
function eventDot({ event, x, y }, role) {
  const about = [
    `${event.type ?? "event"} ${eventName(event)}`,
    event.state,
    event.conflict && "arrived again with other content",
    event.nodes && `arrived at ${event.nodes.join(", ")}`,
    event.at && new Date(event.at).toLocaleString(),
    event.attrs,
  ]
    .filter(Boolean)
    .join(" · ");
  const dot = svg(
    "g",
    {
      class: `event ${event.state} ${role}`,
      transform: `translate(${x} ${y})`,
      tabindex: 0,
      "aria-label": visible(about),
    },
    svg("circle", { class: "halo", r: 12 }),
    svg("circle", { class: "dot", r: role === "plain" ? 5 : 6.5 }),
    svg("text", { y: -15 }, shorten(event.type ?? event.state, 12)),
  );
  dot.onclick = dot.onfocus = () => fill(part("event-detail"), html("code", {}, about));
  return dot;
}
