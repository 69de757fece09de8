package browsertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

const orderRules = `entity: parcel
rules:
  - {name: order, when: released, require: cleared -> paid}
  - {name: freed, when: held, expect: freed, within: 1s}
  - {name: patient, when: parked, expect: freed, within: 1h}
`

// sendAll sends events of these types from one source.
func sendAll(t *testing.T, cluster *local.Cluster, key string, types ...string) {
	t.Helper()
	for i, what := range types {
		send(t, cluster, "parcel", key, what, "s", i+1)
	}
}

func (b *tab) openKey(key string) {
	b.Helper()
	evaluate[string](b, fmt.Sprintf(`location.hash = "entity=parcel&key=%s"`, key))
	b.shows("#key-name", strings.Split(key, "&")[0])
}

// leftToRight waits until the diagram has these labels in this order.
func (b *tab) leftToRight(labels string) {
	b.Helper()
	b.until(fmt.Sprintf(`all("#diagram .event > text, #diagram .never > text").sort((a, b) => a.getBoundingClientRect().x - b.getBoundingClientRect().x)
		.map((e) => e.textContent.split(" ")[0]).join(" ") == %q`, labels))
}

func TestDiagramPutsEachStepWhereTheRuleWantsIt(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, orderRules)
	sendAll(t, cluster, "uncleared", "paid", "released")
	sendAll(t, cluster, "bare", "released")
	sendAll(t, cluster, "overdue", "held")
	sendAll(t, cluster, "late", "released", "cleared", "paid")
	for _, what := range []string{"released", "paid", "cleared"} {
		send(t, cluster, "parcel", "unlinked", what, what, 1)
	}
	for key, labels := range map[string]string{
		"uncleared": "cleared paid released", "bare": "cleared paid released", "overdue": "held freed", "unlinked": "cleared paid released",
	} {
		t.Run(key, func(t *testing.T) {
			b := openTab(t, cluster.Nodes[0].URL)
			b.openKey(key)
			b.leftToRight(labels)
		})
	}
	t.Run("late", func(t *testing.T) {
		b := openTab(t, cluster.Nodes[0].URL)
		b.openKey("late")
		b.until(`all("#diagram .event.offender").length == 2 && all("#diagram .event.step").length == 0`)
	})
}

func TestOpenKeyIsUpToDateOnlyIfItIs(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, orderRules)
	sendAll(t, cluster, "P1", "parked")
	b := openTab(t, cluster.Nodes[0].URL)
	b.openKey("P1")
	b.shows("#findings", "patient")
	if _, err := cluster.Nodes[0].Client().Withdraw(t.Context(), "parcel", "patient"); err != nil {
		t.Fatal(err)
	}
	b.shows("#findings", "No rule has been triggered")

	cluster.Nodes[0].Kill()
	b.openKey("P2")
	b.shows("#key-notices", "No explanation")
	if age := evaluate[string](b, `document.querySelector("#key-age").textContent`); age != "" {
		t.Errorf("a key that could not be read is %q", age)
	}
}

func TestLongKeyKeepsItsMarksAndItsPlaceInView(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, orderRules)
	types := strings.Fields("scanned paid scanned cleared " + strings.Repeat("scanned ", 23) + "released scanned scanned")
	sendAll(t, cluster, "P1", types...)
	t.Run("marks", func(t *testing.T) {
		b := openTab(t, cluster.Nodes[0].URL)
		b.do(chromedp.EmulateViewport(1280, 800))
		b.openKey("P1")
		b.until(`all("#diagram .event:not(.plain) .dot").filter((e) => {
			const [dot, box] = [e.getBoundingClientRect(), all("#diagram")[0].getBoundingClientRect()];
			return dot.left >= box.left && dot.right <= box.right;
		}).length == 3`)
	})
	t.Run("place", func(t *testing.T) {
		sendAll(t, cluster, "P2", append(strings.Fields(strings.Repeat("scanned ", 59)), "released")...)
		b := openTab(t, cluster.Nodes[0].URL)
		b.openKey("P2")
		b.shows("#page-range", "52 to 60 of 60")
		b.click("#earlier")
		evaluate[bool](b, `document.querySelector(".event.plain").dispatchEvent(new Event("click"))`)
		send(t, cluster, "parcel", "P2", "scanned", "s", 61)
		b.shows("#page-range", "43 to 51 of 61")
		b.shows("#event-detail", "s:43")
	})
	t.Run("no such finding", func(t *testing.T) {
		b := openTab(t, cluster.Nodes[0].URL)
		b.openKey("P1&at=other")
		b.shows("#key-notices", "has no finding")
	})
	t.Run("escape in a field", func(t *testing.T) {
		b := openTab(t, cluster.Nodes[0].URL)
		b.openKey("P1")
		b.write("#filter-key", "P"+kb.Escape)
		if !evaluate[bool](b, `location.hash.includes("key=P1")`) {
			t.Error("the explanation was closed")
		}
	})
}

func TestFocusGoesBackToItsRowInABusyList(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	b.write("#token", token+"\r")
	b.until(`all("#feed-rows a").length > 0`)
	b.write("#pause", kb.Tab)
	evaluate[bool](b, `document.querySelector("#feed-rows a").focus({focusVisible: true}); window.row = document.activeElement.textContent; true`)
	time.Sleep(4 * time.Second) // newer verdicts have been read, and are not drawn
	b.do(chromedp.KeyEvent(kb.Enter))
	b.until(`document.activeElement.id == "key-name"`)
	b.do(chromedp.KeyEvent(kb.Escape))
	b.until(`all("#explanation").length == 0 && document.activeElement.textContent == row`)
}

// Another viewer can make the node take its reading at any time, and this page may get the same one twice.
func TestRatesGoByWhenTheyWereRead(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	evaluate[bool](b, `const real = fetch, times = [0, 1500, 1500, 9000];
		window.readings = 0;
		window.fetch = (url, ...rest) => {
			if (!String(url).includes("cluster/stats")) return real(url, ...rest);
			const ms = times[Math.min(readings++, times.length - 1)];
			return Promise.resolve(Response.json({read_at_ms: 1e12 + ms, nodes: [{id: "n1", stats: {events_acked: 0.6 * ms, hops: 0, hops_from: {}, verdicts: []}}]}));
		}; true`)
	b.write("#token", token+"\r")
	const rate = `all("#tiles .card").find((tile) => tile.textContent.startsWith("Events"))?.lastChild.textContent`
	for readings := 2; readings <= 4; readings++ {
		b.until(fmt.Sprintf(`readings >= %d && %s == "600"`, readings, rate))
	}
}

func TestANameIsNotCutInsideACharacter(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	b.write("#token", token+"\r")
	b.until(`all("#feed-rows a").length > 0`)
	evaluate[string](b, `location.hash = "entity=parcel&key=x" + "📦".repeat(300)`)
	b.until(`all("#key-name").some((e) => e.textContent.includes("…") && e.textContent.isWellFormed())`)
}
