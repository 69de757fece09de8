// The map of nodes. Each moving dot is a sample of the hops that the nodes have counted.

/** More nodes than this fill a disc, without names, in place of a ring. */
const RING_NODES = 24;
const MAP_LINKS = 80;
const DOTS_A_SECOND = 70;
const HOP_MS = 1100;

class NodeMap {
  canvas = byID("map", HTMLCanvasElement);
  /** @type {MapNode[]} placed within the unit circle */
  nodes = [];
  /** @type {MapLink[]} the busiest first */
  links = [];
  /** @type {{link: MapLink, start: number}[]} */
  dots = [];
  still = matchMedia("(prefers-reduced-motion: reduce)");

  constructor() {
    this.canvas.onpointermove = ({ offsetX, offsetY }) => {
      const near = this.nodes.find((node) => {
        const { x, y } = this.onScreen(node);
        return Math.hypot(x - offsetX, y - offsetY) < this.radius() + 2;
      });
      this.canvas.title = visible(near?.about ?? "");
    };
    const frame = () => {
      this.draw(performance.now());
      requestAnimationFrame(frame);
    };
    frame();
  }

  /**
   * @param {Cluster} cluster
   * @param {Map<string, Rates>} rates
   * @param {number} seconds until the next update
   */
  update(cluster, rates, seconds) {
    const members = cluster.nodes.filter((node) => node.state !== "left");
    members.sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true }));
    this.canvas.classList.toggle("crowded", members.length > RING_NODES);
    this.nodes = members.map(({ id, state, homes }, i) => {
      const { events = 0, hops = 0 } = rates.get(id) ?? {};
      const about = `${id}: ${state}, ${count(events)} events/s, ${count(hops)} hops/s in, home of ${plural(homes, "shard")}`;
      return { id, state, events, about, ...mapPosition(i, members.length) };
    });
    const named = new Map(this.nodes.map((node) => [node.id, node]));
    /** @type {MapLink[]} */
    const links = [];
    for (const to of this.nodes) {
      for (const [id, rate] of rates.get(to.id)?.hopsFrom ?? []) {
        const from = named.get(id);
        if (from) links.push({ from, to, rate });
      }
    }
    this.links = links.sort((a, b) => b.rate - a.rate).slice(0, MAP_LINKS);
    const hopsPerDot = Math.max(1, sum(links, (link) => link.rate) / DOTS_A_SECOND);
    const now = performance.now();
    this.dots = this.dots.filter((dot) => dot.start + HOP_MS > now);
    for (const link of this.still.matches ? [] : links) {
      for (let dots = (link.rate * seconds) / hopsPerDot; dots > Math.random(); dots--) {
        this.dots.push({ link, start: now + Math.random() * seconds * 1000 });
      }
    }
    fill(part("map-note"), links.length ? `a dot is ${plural(Math.round(hopsPerDot), "hop")}` : "no hops just now");
  }

  /** Shows that nothing is known any more. */
  doubt() {
    [this.links, this.dots] = [[], []];
    for (const node of this.nodes) Object.assign(node, { state: "unknown", about: `${node.id}: unknown` });
    fill(part("map-note"));
  }

  radius() {
    const n = this.nodes.length;
    return n > RING_NODES ? Math.min(10, 110 / Math.sqrt(n)) : Math.min(20, 260 / n);
  }

  /** @param {Point} point */
  onScreen({ x, y }) {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const margin = this.radius() + 10;
    return {
      x: width / 2 + x * (Math.min(width / 2, height * 0.75) - margin),
      y: height / 2 + y * (height / 2 - margin),
    };
  }

  /**
   * The start, control point and end of a link's curve, which bends so that the two directions part.
   * @param {MapLink} link
   * @returns {[Point, Point, Point]}
   */
  curve(link) {
    const [a, b] = [this.onScreen(link.from), this.onScreen(link.to)];
    return [a, { x: (a.x + b.x) / 2 + (b.y - a.y) * 0.1, y: (a.y + b.y) / 2 - (b.x - a.x) * 0.1 }, b];
  }

  /** @param {number} now */
  draw(now) {
    const { canvas } = this;
    const pen = canvas.getContext("2d");
    if (!pen || !canvas.clientWidth) return;
    const [width, height] = [
      Math.round(canvas.clientWidth * devicePixelRatio),
      Math.round(canvas.clientHeight * devicePixelRatio),
    ];
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    pen.reset();
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    pen.strokeStyle = pen.fillStyle = style.getPropertyValue("--accent");
    this.drawHops(pen, now);
    this.drawNodes(pen, style);
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {number} now
   */
  drawHops(pen, now) {
    const crowded = this.nodes.length > RING_NODES;
    for (const link of this.links) {
      const [a, bend, b] = this.curve(link);
      const share = link.rate / (this.links[0]?.rate ?? 1);
      pen.globalAlpha = crowded ? 0.1 : 0.08 + 0.14 * share;
      pen.lineWidth = crowded ? 1 : 0.6 + 1.6 * share;
      pen.beginPath();
      pen.moveTo(a.x, a.y);
      pen.quadraticCurveTo(bend.x, bend.y, b.x, b.y);
      pen.stroke();
    }
    pen.globalAlpha = 0.9;
    for (const { link, start } of this.dots) {
      const t = (now - start) / HOP_MS;
      if (t < 0 || t > 1) continue;
      const [a, bend, b] = this.curve(link);
      /** @param {"x" | "y"} axis */
      const along = (axis) => (1 - t) ** 2 * a[axis] + 2 * t * (1 - t) * bend[axis] + t ** 2 * b[axis];
      disc(pen, { x: along("x"), y: along("y") }, 2.2);
    }
  }

  /**
   * A node's shade shows its share of the events.
   * @param {CanvasRenderingContext2D} pen
   * @param {CSSStyleDeclaration} style
   */
  drawNodes(pen, style) {
    const [card, ink, up, leaving, down, unknown] = ["card", "ink", "good", "doubt", "bad", "quiet"].map((name) =>
      style.getPropertyValue(`--${name}`),
    );
    /** @type {(colour: string | undefined, alpha: number) => void} */
    const use = (colour, alpha) =>
      void Object.assign(pen, { fillStyle: colour, strokeStyle: colour, globalAlpha: alpha });
    const busiest = Math.max(1, ...this.nodes.map((node) => node.events));
    const [radius, named] = [this.radius(), this.nodes.length <= RING_NODES];
    Object.assign(pen, {
      font: `600 ${radius > 14 ? 12 : 9}px ${style.fontFamily}`,
      textAlign: "center",
      textBaseline: "middle",
      lineWidth: 1.5,
    });
    for (const node of this.nodes) {
      const at = this.onScreen(node);
      const isUp = node.state === "up";
      const colour = isUp ? up : node.state === "leaving" ? leaving : node.state === "unknown" ? unknown : down;
      use(card, 1);
      disc(pen, at, radius);
      use(colour, isUp ? 0.12 + (named ? 0.2 : 0.4) * (node.events / busiest) : 1);
      disc(pen, at, radius);
      if (!named) continue;
      use(colour, 1);
      pen.stroke();
      use(isUp ? ink : card, 1);
      pen.fillText(visible(shorten(node.id, 6)), at.x, at.y, 2 * radius - 4);
    }
  }
}

/** @type {(pen: CanvasRenderingContext2D, at: Point, radius: number) => void} */
function disc(pen, at, radius) {
  pen.beginPath();
  pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
  pen.fill();
}

/**
 * Places node i of n on a ring, or as a sunflower places its seeds.
 * @param {number} i
 * @param {number} n
 */
function mapPosition(i, n) {
  const [distance, turns] = n > RING_NODES ? [Math.sqrt((i + 0.5) / n), (i * (3 - Math.sqrt(5))) / 2] : [1, i / n];
  return { x: distance * Math.sin(2 * Math.PI * turns), y: -distance * Math.cos(2 * Math.PI * turns) };
}
