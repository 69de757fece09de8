package browsertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

func TestOpenVerdictsAreListedAndResolved(t *testing.T) {
	const markup = `INC-42 <img src=x onerror=mishaps.push(1)><b id=planted>`
	prepareCluster(t)
	cluster := local.StartTest(t, local.Options{Nodes: 3, Token: "admin", Env: []string{"ROVE_READ_TOKEN=read", "ROVE_RESOLVE_TOKEN=resolve"}})
	if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(incidentRules)); err != nil {
		t.Fatal(err)
	}
	sendOrders(t, cluster, 0, 6, "bank", "paid", false)
	b := openTab(t, cluster.Nodes[1].URL)
	b.write("#token", "read\r")
	b.shows("#total", "6 in all")
	b.click("#feed-rows tr:nth-child(1) input")
	b.click("#feed-rows tr:nth-child(3) input")
	b.shows("#feed-resolve", "Resolve 2…")
	b.click("#feed-resolve")
	b.write("#resolve-note", markup+"\r")
	b.shows("#resolve-error", "needs a token to resolve")
	b.photograph("resolve")
	b.write("#resolve-token", "resolve\r")
	b.until(`all("#resolve").length == 0 && all("#feed-rows .resolution").length == 2 && all("#feed-rows input").length == 4`)
	b.shows("#feed-rows .resolution", "fixed "+markup)

	b.click("#feed-rows tr:nth-child(2) a")
	b.click("#key-resolve")
	b.write("#resolve-as", "false-alarm")
	b.write("#resolve-note", markup)
	b.click("#resolve-submit")
	b.shows("#findings .resolution", "false-alarm "+markup)
	b.until(`all("#feed-rows .resolution").length == 3 && !document.querySelector("img, #planted")`)
	b.photograph("resolved")

	b.click("#key-close")
	b.click("#filter-open")
	b.shows("#total", "3 in all")
	b.until(`all("#feed-rows tr").length == 3`)
	b.click("#pick-all")
	b.click("#feed-resolve")
	b.shows("#resolve-title", "Resolve 3 verdicts")
	b.click("#resolve-submit")
	b.shows("#total", "0 in all")
	b.shows("#feed-empty", "No verdict matches")
}

func TestTheFiltersServeAKeyboardAndAPhone(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, incidentRules+"---\nentity: ping\nretain: 10s\nrules: [{name: first, when: b, require: a}]\n")
	sendOrders(t, cluster, 0, 4, "bank-2", "paid", true)
	sendOrders(t, cluster, 4, 7, "bank-2", "blocked", true)
	sendOrders(t, cluster, 7, 9, "till", "paid", false)
	b := openTab(t, cluster.Nodes[1].URL+"/#outcome=violated,satisfied")
	b.do(chromedp.EmulateViewport(1280, 900))
	b.hasRow("#by-rule", "paid-first order", "5")
	b.hasRow("#by-rule", "paid-first (satisfied) order", "4")
	b.hasRow("#by-cause", "no match (satisfied)", "6")
	b.shows("#cause-hint", "Open a key")
	b.shows("#chart-note", "verdicts of ping before")
	b.until(`all("#chart .expired").length == 0 && all("#groups .scroll").every((box) => box.scrollHeight == box.clientHeight)`)
	b.write("#filter-key", "o-4")
	b.shows("#total-note", "of any key")
	b.photograph("filters")

	b.write("#filter-rule", "o")
	b.shows("#total", "9 in all")
	evaluate[bool](b, `history.back(); true`)
	b.shows("#total", "18 in all")
	b.write("#filter-value", "bank-2\r")
	b.shows("#total", "3 in all")

	b.write("#filter-range", "a chosen")
	tomorrow := time.Now().AddDate(0, 0, 1).Format("2006-01-02T15:04")
	b.until(`all("#filter-since").length == 1`)
	evaluate[bool](b, fmt.Sprintf(`document.getElementById("filter-since").value = %q; true`, tomorrow))
	b.write("#filter-times button", "\r")
	b.shows("#total", "0 in all")
	if hash := evaluate[string](b, `location.hash`); !strings.Contains(hash, "since=20") {
		t.Errorf("the address is %s", hash)
	}

	b.do(chromedp.EmulateViewport(375, 800))
	evaluate[bool](b, `location.hash = ""; true`)
	b.shows("#total", "8 in all")
	b.until(`all("#chart .column text").length >= 2 && all("button, select, input:not([type=checkbox])").every((e) => e.offsetHeight >= 44)`)
	b.until(`document.documentElement.scrollWidth <= innerWidth`)
	b.photograph("phone")
}
