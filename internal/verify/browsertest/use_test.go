package browsertest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/localtest"
)

func send(t *testing.T, cluster *local.Cluster, entity, key, what, source string, seq int) {
	t.Helper()
	line := fmt.Sprintf(`{"entity":%q,"key":%q,"type":%q,"source":%q,"seq":%d,"attrs":{"route":"home"}}`, entity, key, what, source, seq)
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(line)); err != nil {
		t.Fatal(err)
	}
}

const twoEntities = `entity: parcel
rules: [{name: paid-first, when: released, require: paid}]
---
entity: crate
rules: [{name: paid-first, when: released, require: paid}]
`

func TestListIsTheNewestAndItsAddressKeepsTheFilters(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, twoEntities)
	var old strings.Builder
	for i := range 600 {
		fmt.Fprintf(&old, `{"entity":"parcel","key":"old%d","type":"released","source":"s","seq":1}`+"\n", i)
	}
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(old.String())); err != nil {
		t.Fatal(err)
	}
	for i := range 20 {
		send(t, cluster, "parcel", fmt.Sprint("new  ", i), "released", "s", 1)
	}
	send(t, cluster, "crate", "container-hamburg-2027-000017-refrigerated", "released", "s", 1)
	b := openTab(t, cluster.Nodes[1].URL)
	b.shows("#total", "621 in all")
	b.until(`all("#feed-rows a").slice(0, 30).filter((a) => a.innerText.startsWith("new  ")).length == 20`)
	b.until(`all("#feed-rows td:first-child").every((cell) => /\d:\d\d/.test(cell.textContent))`)
	b.until(`all("#feed-rows td.name").every((cell) => cell.scrollWidth <= cell.clientWidth)`)
	b.shows("#rule-rows", "parcel * the monitor may have missed something")
	b.photograph("list")

	b.write("#filter-rule", "crate paid")
	b.until(`all("#feed-rows tr").length == 1`)
	b.click("#filters [value=satisfied]")
	b.do(chromedp.Reload())
	b.until(`all("#feed-rows tr").length == 1 && all("#filters :checked").length == 3 && document.title.startsWith("paid-first")`)

	cluster.Nodes[2].Kill()
	if err := cluster.Nodes[2].Start(); err != nil {
		t.Fatal(err)
	}
	b.shows("#health", "healthy")
	b.until(`all("#rule-rows tr").some((row) => /^parcel paid-first[^|]*\|0\|620\|0\|.*\d:\d\d/.test([...row.cells].map((cell) => cell.textContent).join("|")))`)
}

// lowestContrast is that of the badges' text against their tinted backgrounds, on a card and on the page.
const lowestContrast = `(() => {
	const pen = new OffscreenCanvas(1, 1).getContext("2d");
	const light = (...layers) => {
		for (pen.fillStyle of layers) pen.fillRect(0, 0, 1, 1);
		const [r, g, b] = [...pen.getImageData(0, 0, 1, 1).data].map((c) => ((c / 255 + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	return Math.min(...["satisfied", "violated", "inconclusive", "pending"].flatMap((outcome) => ["--card", "--page"].map((under) => {
		const badge = document.body.appendChild(Object.assign(document.createElement("span"), {className: "badge " + outcome}));
		const style = getComputedStyle(badge);
		const ratio = light(style.color) / light(style.getPropertyValue(under), style.backgroundColor);
		badge.remove();
		return Math.max(ratio, 1 / ratio);
	})));
})()`

func TestBadgesAreLegible(t *testing.T) {
	url := serveFleet(t).URL
	for _, dark := range []bool{false, true} {
		if contrast := evaluate[float64](openTab(t, url, chromedp.Flag("force-dark-mode", dark)), lowestContrast); contrast < 4.5 {
			t.Errorf("with dark mode %v, a badge has a contrast of %.1f", dark, contrast)
		}
	}
}

// labelsApart holds if no two texts of the diagram overlap.
const labelsApart = `all("#diagram svg:last-child text").map((e) => e.getBoundingClientRect()).every((a, i, boxes) =>
	boxes.slice(0, i).every((b) => a.right <= b.left || b.right <= a.left || a.bottom <= b.top || b.bottom <= a.top))`

func TestExplanationShowsWhyAndStaysCurrent(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, kestrel.Rules)
	sendParcel(t, cluster, "P1", "payments-eu-west-1-replica-3")
	b := openTab(t, cluster.Nodes[1].URL)
	b.until(`all("#feed-rows a").length == 1`)
	b.write("#feed-rows a", kb.Enter)
	b.until(`document.activeElement.id == "key-name" && document.title.startsWith("parcel P1")`)
	b.shows("#diagram .mark", "no link")
	b.until(labelsApart + ` && getComputedStyle(all("path.gap")[0]).markerEnd == "none"`)
	evaluate[bool](b, `document.querySelector(".event.offender").focus(); true`)
	b.until(`getComputedStyle(document.activeElement.firstChild).stroke != "none"`)
	b.photograph("unlinked")
	b.do(chromedp.EmulateViewport(400, 800))
	b.click("#key-refresh")
	b.until(`all("#diagram .sources")[0].clientWidth < 10 && document.documentElement.scrollWidth <= innerWidth`)
	b.photograph("phone")
	b.do(chromedp.EmulateViewport(1440, 900))
	b.write("#key-close", kb.Escape)
	b.until(`all("#explanation").length == 0 && document.activeElement.textContent == "P1"`)

	send(t, cluster, "parcel", "P2", "customs_import_cleared", "depot", 1)
	b.write("#lookup-key", "P2\r")
	b.shows("#key-age", "up to date")
	b.shows("#diagram .event > text", "customs_import_cleared")
	send(t, cluster, "parcel", "P2", "released", "depot", 2)
	b.shows("#diagram .never", "never happened")
	b.until(labelsApart)
	b.photograph("missing-step")
	b.write("#lookup-key", kb.Backspace+"1\r")
	b.shows("#findings", "hold-resolved")
	b.click(".finding:last-of-type")
	b.do(chromedp.Reload())
	b.until(`all(".finding").length > 1 && all(".finding").at(-1).ariaCurrent == "true"`)
}

func TestTapDoesNotHoldTheList(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	b.write("#token", token+"\r")
	b.until(`all("#feed-rows a").length > 0`)
	enter := `document.querySelector("#feed-rows").dispatchEvent(new PointerEvent("pointerenter", {pointerType: %q}))`
	evaluate[bool](b, fmt.Sprintf(enter, "mouse"))
	b.shows("#feed-state", "list held")
	evaluate[bool](b, fmt.Sprintf(enter, "touch"))
	b.until(`!all("#feed-state")[0].textContent.includes("held")`)
}

func TestOutagesLookLikeOutages(t *testing.T) {
	prepareCluster(t)
	cluster := local.StartTest(t, local.Options{Nodes: 5, Args: []string{"--shards", "64"}})
	if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(twoEntities)); err != nil {
		t.Fatal(err)
	}
	send(t, cluster, "parcel", "P1", "released", "s", 1)
	b := openTab(t, cluster.Nodes[0].URL+"/#entity=parcel&key=P1")
	b.shows("#key-age", "up to date")
	b.shows("#total", "in all") // Only counts that were read can be old.
	signal := func(s syscall.Signal) {
		if err := cluster.Nodes[0].Signal(s); err != nil {
			t.Fatal(err)
		}
	}
	signal(syscall.SIGSTOP)
	b.shows("#health", "no answer")
	b.shows("#feed-notice", "s old")
	b.shows("#key-age", "s ago")
	b.until(`all("#tiles dd").every((value) => value.textContent == "?")`)
	b.shows("#trend-notice", "The counts are old")
	signal(syscall.SIGCONT)
	b.shows("#health", "healthy")

	for _, n := range cluster.Nodes[2:] {
		n.Kill()
	}
	b.shows("#health", "no leader")
	b.shows("#tiles", "2 / 5")
	b.shows("#tiles", "unknown")
	b.shows("#feed-notice", "partial")
	b.shows("#rules-note", "partial")
	b.shows("#total", "in the shards that answered")
	b.photograph("outage")
}
