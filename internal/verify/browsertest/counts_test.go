package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"rove.example/rove/internal/verify/localtest"
)

func TestTheCountsAndTheListShowNothingFalse(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, "retain: 10m\n"+incidentRules)
	sendOrders(t, cluster, 0, 250, "bank", "asked", true)
	sendOrders(t, cluster, 250, 260, "bank", "paid", true)
	const exact = `{"entity":"order","key":"exact","type":"shipped","source":"depot","seq":1,"attrs":{"id":99999999999999.99}}`
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(exact)); err != nil {
		t.Fatal(err)
	}
	for name, check := range map[string]func(*tab){
		"expired time": func(b *tab) { b.shows("#chart-note", "may have expired") },
		"a decimal":    func(b *tab) { b.shows("#feed-rows", "id=99999999999999.99") },
		"a pause": func(b *tab) {
			b.click("#pause")
			b.shows("#trend-age", "paused")
		},
		"a fast clock": func(b *tab) {
			evaluate[bool](b, `((now) => (Date.now = () => now() + 20 * 60_000))(Date.now), true`)
			evaluate[string](b, `location.hash = "since=15m&rule=paid-first&outcome=satisfied"`)
			b.shows("#total", "10 in all")
		},
		"good and bad verdicts": func(b *tab) {
			evaluate[string](b, `location.hash = "outcome=violated,satisfied"`)
			b.hasRow("#by-cause", "no match (satisfied)", "261")
		},
		"paging": func(b *tab) {
			b.click("#older")
			b.until(`all("#pages a").map((a) => a.id).join() == "older,newest"`)
		},
		"a phone": func(b *tab) {
			b.do(chromedp.EmulateViewport(390, 800))
			b.until(`all("#rule-rows td")[0]?.clientWidth >= 120`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := openTab(t, cluster.Nodes[0].URL)
			b.shows("#total", "251 in all")
			check(b)
		})
	}
}
