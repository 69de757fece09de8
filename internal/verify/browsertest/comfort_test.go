package browsertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"rove.example/rove/internal/verify/localtest"
)

func TestTheListGoesOnAfterAPauseOrAnExplanation(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	b.write("#token", emitToken+"\r")
	b.shows("#login-error", "may not read")
	b.write("#token", token+"\r")
	b.until(`all("#feed-rows a").length > 0 && all("#rule-rows td").length > 0`)
	b.click("#pause")
	evaluate[bool](b, `getSelection().selectAllChildren(document.querySelector("#rule-rows td")); true`)
	time.Sleep(6 * time.Second) // longer than a node may be silent
	if !evaluate[bool](b, `String(getSelection()).includes("release-order")`) {
		t.Error("a selection in the rules is gone")
	}
	if notice := evaluate[string](b, `document.querySelector("#pause").click(); document.querySelector("#feed-notice").textContent`); notice != "" {
		t.Errorf("after a pause, the page says %q", notice)
	}

	b.click("#pause")
	b.click("#feed-rows a")
	b.until(`document.activeElement.id == "key-name"`)
	b.until(`scrollTo(0, 1e6) || scrollY > 0`)
	b.click("#feed-rows a")
	b.until(`scrollY == 0`)
	b.write("#lookup-key", kb.Escape)
	if !evaluate[bool](b, `document.querySelector("#pause").click(); location.hash.includes("key=")`) {
		t.Error("Escape in a field has closed the explanation")
	}
	b.click("h1")
	b.do(chromedp.KeyEvent(kb.Escape))
	b.until(`all("#explanation").length == 0`)
	top := evaluate[string](b, `document.querySelector("#feed-rows a").textContent`)
	b.until(fmt.Sprintf(`all("#feed-rows a")[0].textContent != %q`, top))
}

func TestASlowReadingOfAKeyDoesNotPutOffTheNext(t *testing.T) {
	b := openTab(t, serveFleet(t).URL+"/#entity=parcel&key=k")
	evaluate[bool](b, `const real = fetch, now = performance.now.bind(performance);
		window.readings = 0;
		performance.now = () => now() + readings * 60_000;
		window.fetch = (url, ...rest) => url.includes("explanation") && ++readings ? Promise.reject(new Error("timed out")) : real(url, ...rest); true`)
	b.write("#token", token+"\r")
	b.until(`readings >= 3`)
}

const diagramRules = orderRules + `  - {name: both, when: joined, require: "x, y"}
  - {name: few, when: counted, assert: count("x") < 1}
`

func TestDiagramHasWordsForEachFaultAtEveryWidth(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, diagramRules, "--pending-timeout=2s")
	post := func(key, what, source string, after ...string) {
		for i, earlier := range after {
			after[i] = fmt.Sprintf("%q:1", earlier)
		}
		line := fmt.Sprintf(`{"entity":"parcel","key":%q,"type":%q,"source":%q,"seq":1,"after":{%s}}`, key, what, source, strings.Join(after, ","))
		if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(line)); err != nil {
			t.Fatal(err)
		}
	}
	for _, what := range []string{"x", "y", "joined"} {
		post("apart", what, "a-long-name-of-a-service-for-"+what)
	}
	post("gap", "released", "s", "lost")
	sendAll(t, cluster, "reversed", "paid", "cleared", "released")
	sendAll(t, cluster, "waiting", "parked")
	sendAll(t, cluster, "many", "x", "counted")
	post("tall", "paid", "s0")
	for i := 1; i < 27; i++ {
		post("tall", "joined", fmt.Sprint("s", i), "s0")
	}
	post("tall", "cleared", "t", "s26")
	post("tall", "released", "u", "t")

	for _, width := range []int64{390, 1280} {
		b := openTab(t, cluster.Nodes[0].URL)
		b.do(chromedp.EmulateViewport(width, 800))
		b.until(`all("#feed-rows td").length > 0 && all("#feed, #feed-rows td, #groups .scroll").every((e) => e.scrollWidth <= e.clientWidth)`)
		b.openKey("apart")
		b.until(`all("#diagram .mark").length == 2 && ` + strings.Replace(labelsApart, "svg:last-child text", "text, #diagram .cross", 1))
		b.photograph(fmt.Sprint("apart-", width))
		b.openKey("reversed")
		b.shows("#diagram .mark", "wrong order")
		b.photograph(fmt.Sprint("reversed-", width))
		b.openKey("waiting")
		b.shows("#diagram .mark.awaited", "freed awaited within 1h")
		b.openKey("many")
		b.until(`all("#diagram .event.offender").length == 2`)
		b.openKey("gap")
		b.shows("#findings", "the monitor may have missed something")
		b.until(`all("#diagram .event.awaited").length == 1`)

		b.openKey("tall&at=order u:1")
		b.shows("#hidden-marks", "out of view")
		b.photograph(fmt.Sprint("tall-", width))
		b.click("#hidden-marks button:last-child")
		b.until(`all("#diagram")[0].scrollTop < 100`)
		evaluate[bool](b, `document.querySelector("#diagram").scrollTop = document.querySelector("#findings").scrollTop = 200; true`)
		post("tall", fmt.Sprint("seen", width), fmt.Sprint("v", width), "u")
		b.shows("#diagram", fmt.Sprint("seen", width))
		b.until(`all("#diagram, #findings").every((box) => box.scrollTop == 200)`)
	}
}
