package browsertest

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/localtest"
)

const counted = `Number(all("#total")[0]?.textContent.replace(/\D/g, ""))`

func TestTokenIsAskedForAndStaysOutOfTheAddress(t *testing.T) {
	b := openTab(t, serveFleet(t).URL)
	b.write("#token", "wrong\r")
	b.shows("#login-error", "refused")
	b.until(`all("#app").length == 0`)
	b.photograph("login")
	b.write("#token", token+"\r")
	b.shows("#tiles", "399 / 400")
	b.do(chromedp.Reload())
	b.shows("#tiles", "399 / 400")
	b.until(`!location.search && !location.hash && !document.cookie && localStorage.length == 0`)
}

func TestLargeBusyCluster(t *testing.T) {
	server := serveFleet(t)
	b := openTab(t, server.URL, chromedp.Flag("force-dark-mode", true))
	b.write("#token", token+"\r")
	b.shows("#problem", "Down: n77")
	b.click("#filters [value=satisfied]")
	b.shows("#map-note", "a dot is")
	evaluate[bool](b, `window.stalls = []; window.since = performance.now();
		new PerformanceObserver((list) => stalls.push(...list.getEntries().map((e) => e.duration))).observe({type: "longtask"}); true`)
	server.CloseClientConnections()
	b.until(counted + ` > 1050000`)
	b.until(`all("#feed-rows tr").length == 100 && all("*").length < 2000`)
	// The keys count up, so a verdict that was lost, doubled or out of place would show here.
	b.until(`all("#feed-rows a").every((link, i) => link.textContent == "P" + (all("#feed-rows tr")[0].lastChild.textContent - i)) &&
		all("#feed-rows a")[0].textContent.slice(1) > 1050000`)
	t.Log(evaluate[string](b, "`tasks over 50 ms in ${Math.round(performance.now() - since)} ms: ${stalls}`"))

	b.click("#pause")
	b.shows("#feed-state", "list held")
	b.write("#filter-key", "77")
	b.write("#filter-rule", "parcel "+kestrel.DutyCovered)
	b.until(`all("#feed-rows tr").length > 0 && all("#feed-rows tr").every((row) => /P\d*77\d*duty-covered/.test(row.textContent))`)

	b.write("#lookup-key", "long\r")
	b.shows("[data-cause=afterwards]", "paid (depot-999:10)")
	b.until(`all(".event").length == 11 && all(".event.offender").length == 1 && all(".event.trigger").length == 1`)
	b.photograph("large")
	b.click("#later")
	b.shows("#page-range", "5,006 to 5,014 of 10,000")
}

// prepareCluster has rove built in its own module, and only if there is a browser to test it with.
func prepareCluster(t *testing.T) {
	findChromium(t)
	t.Chdir("../../..")
}

// sendParcel spreads over the nodes a parcel that is paid for with no context reaching the depot.
func sendParcel(t *testing.T, cluster *local.Cluster, key, payer string) {
	t.Helper()
	for i, e := range []struct {
		node         int
		what, source string
		rest         string
	}{
		{0, "created", "shop-2", `"seq":1`},
		{1, "scanned", "depot-4", `"seq":1,"after":{"shop-2":1}`},
		{1, "held", "depot-4", `"seq":2`},
		{2, "screened", "customs-1", `"seq":1,"after":{"depot-4":2}`},
		{2, "cleared", "customs-1", `"seq":2,"attrs":{"duty":12}`},
		{0, "paid", payer, fmt.Sprintf(`"seq":1,"after":{"customs-1":2},"attrs":{"amount":12,"by":%q}`, payer)},
		{1, "scanned", "depot-4", `"seq":3,"after":{"customs-1":2}`},
		{1, "released", "depot-4", `"seq":4,"attrs":{"route":"domestic"}`},
		{2, "loaded", "van-17", `"seq":1,"after":{"depot-4":4}`},
	} {
		line := fmt.Sprintf(`{"entity":"parcel","key":%q,"type":%q,"source":%q,%s}`, key, e.what, e.source, e.rest)
		if _, err := cluster.Nodes[e.node].Client().Send(t.Context(), []byte(line)); err != nil {
			t.Fatalf("event %d: %v", i, err)
		}
	}
}

func TestFromAVerdictToItsCauseWithMarkupForNames(t *testing.T) {
	const markup = `<img src=x onerror=mishaps.push(1)></script><b id=planted>/#?%&`
	prepareCluster(t)
	cluster := localtest.Start(t, kestrel.Rules+"  - {name: mistyped, when: relaesed, require: paid}\n")
	b := openTab(t, cluster.Nodes[1].URL)
	b.shows("#health", "healthy")
	sendParcel(t, cluster, markup, markup+"\u202e")
	b.shows("#feed-rows a", markup)
	b.until(`all("#rule-rows tr").some((row) => /mistyped trigger never seen/.test(row.textContent))`)
	b.until(`all("#rule-rows tr").some((row) => /release-order 010/.test(row.textContent))`)

	evaluate[bool](b, `document.querySelector("#feed-rows a").click(); true`)
	b.shows("[data-cause=unlinked]", "The link is missing from "+markup+`\u202e to depot-4.`)
	b.until(`all(".event").length == 9 && all("path.gap").length == 1`)
	b.click(".event.offender .dot")
	b.shows("#event-detail", `"by":"`+markup)
	b.until(`!document.querySelector("img, #planted")`)
	b.do(chromedp.EmulateViewport(400, 800))
	b.until(`document.documentElement.scrollWidth <= innerWidth`)
	b.photograph("narrow")

	b.write("#lookup-key", "unknown\r")
	b.shows("#key-notices", "no such monitor")
	if !evaluate[bool](b, `try { document.body.innerHTML = "<b>"; false } catch { true }`) {
		t.Error("the page's policy lets a string become markup")
	}
	b.until(`mishaps.pop()?.includes("trusted-types")`)
}
