package browsertest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

const incidentRules = `entity: order
rules:
  - {name: paid-first, when: shipped, require: placed -> paid, labels: {team: payments}, record: {id: attrs.id, by: attrs.by}}
  - {name: not-blocked, when: shipped, forbid: blocked}
`

// sendOrders sends orders in which a service has one event between the first and the last. It follows the first only if linked.
func sendOrders(t *testing.T, cluster *local.Cluster, from, to int, service, what string, linked bool) {
	t.Helper()
	var lines strings.Builder
	for i := from; i < to; i++ {
		const form = `{"entity":"order","key":"o-%d","type":%q,"source":%q,"seq":1,"after":{%s},"attrs":{"id":9007199254740993,"by":%q}}` + "\n"
		fmt.Fprintf(&lines, form, i, "placed", "shop", "", "")
		fmt.Fprintf(&lines, form, i, what, service, map[bool]string{true: `"shop":1`}[linked], "")
		fmt.Fprintf(&lines, form, i, "shipped", "depot", fmt.Sprintf(`"shop":1,%q:1`, service), service)
	}
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(lines.String())); err != nil {
		t.Fatal(err)
	}
}

// hasRow waits until a row of a table begins with these cells.
func (b *tab) hasRow(table string, cells ...string) {
	b.Helper()
	b.until(fmt.Sprintf(`all(%q).some((row) => ([...row.cells].map((cell) => cell.textContent.trim()).join("|") + "|").startsWith(%q))`,
		table+" tr", strings.Join(cells, "|")+"|"))
}

func TestCountsFilterWhenClickedAndPagesHaveEveryVerdict(t *testing.T) {
	const markup = `<img src=x onerror=mishaps.push(1)><b id=planted>&link=?%`
	prepareCluster(t)
	cluster := localtest.Start(t, incidentRules)
	sendOrders(t, cluster, 0, 250, markup, "paid", false)
	sendOrders(t, cluster, 250, 370, "bank", "blocked", true)
	b := openTab(t, cluster.Nodes[1].URL)
	b.shows("#total", "490 in all")
	b.hasRow("#by-rule", "paid-first order", "370")
	b.hasRow("#by-cause", "unlinked placed -> paid", "250")
	b.hasRow("#by-cause", "absent or unlinked paid", "120")
	b.hasRow("#by-link", "shop -> "+markup, "250", "250")
	b.hasRow("#by-link", "bank -> depot", "120", "0")
	b.hasRow("#by-link", "depot", "120", "0 to 120")
	b.shows("#pages", "These are the newest 100.")

	b.click("#by-link a")
	b.shows("#total", "250 in all")
	b.shows(".chip", markup)
	b.shows("#feed-rows", "id=9007199254740993 by="+markup)
	b.until(`!document.querySelector("img, #planted")`)
	keys := map[string]bool{}
	for _, page := range []string{"the newest 100", "100 older", "50 older"} {
		if len(keys) > 0 {
			b.click("#older")
		}
		b.shows("#pages", page)
		for _, key := range evaluate[[]string](b, `[...document.querySelectorAll("#feed-rows a")].map((a) => a.textContent)`) {
			keys[key] = true
		}
	}
	if len(keys) != 250 {
		t.Errorf("the pages have %d keys", len(keys))
	}
	b.do(chromedp.Reload())
	b.shows("#pages", "No older one matches.NewestThese are 50 older verdicts.")

	b.click(".chip")
	b.shows("#total", "490 in all")
	b.write("#filter-name", "label")
	b.write("#filter-value", "team=payments\r")
	b.shows("#total", "370 in all")
	b.click("#by-cause tr:last-child a")
	b.shows("#total", "120 in all")
	evaluate[bool](b, `history.back(); true`)
	b.shows("#total", "370 in all")
	b.write("#filter-value", "team\r")
	b.shows("#trend-notice", "write NAME=VALUE")
	b.until(`all("#by-rule tr, #feed-rows tr").length == 0`)
}

func TestTooManyLinksLeaveTheOtherCounts(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, incidentRules)
	var lines []byte
	for i := range 10_001 {
		lines = fmt.Appendf(lines, `{"entity":"order","key":"%d","type":"shipped","source":"r%[1]d","seq":1}`+"\n", i)
	}
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), lines); err != nil {
		t.Fatal(err)
	}
	b := openTab(t, cluster.Nodes[1].URL)
	b.shows("#trend-notice", "too many links")
	b.hasRow("#by-cause", "absent or unlinked placed", "10,001")
}

// pastIncident is a fleet whose verdicts lie around a midnight in India. In the tenth minute after it, they rise from 1 to 50 a minute.
type pastIncident struct{ *fleet }

var indianMidnight = time.Date(2026, 3, 1, 18, 30, 0, 0, time.UTC)

func (pastIncident) Search(context.Context, request.Filter, request.Rank, int) (request.Found, error) {
	return request.Found{}, nil
}

func (pastIncident) Summary(_ context.Context, f request.Filter, by request.Grouping, minutes int) (s request.Summary, _ error) {
	for i := int64(-30); i < 30; i++ {
		minute := indianMidnight.UnixMilli()/request.Minute + i
		b, facets := request.Bucket{First: minute, Last: minute, N: 1}, request.Facets{RuleOutcome: flooded, Reason: verdict.NoMatch, Cause: verdict.Absent}
		if i >= 10 {
			b.N, facets.Cause = 50, verdict.Reversed
		}
		if by&request.ByMinute != 0 {
			b.Start = minute - minute%int64(minutes)
		}
		if f.Overlaps(minute*request.Minute, minute*request.Minute) {
			s.Add(string(new(by.Narrow(&facets)).Append(nil)), b)
		}
	}
	return s, nil
}

func TestADragOnTheChartChoosesATimeBehindAProxyInAnotherZone(t *testing.T) {
	handler := httpapi.New(pastIncident{newFleet(t)}, httpapi.Options{})
	proxy := httptest.NewTLSServer(http.StripPrefix("/tools/rove", handler))
	t.Cleanup(proxy.Close)
	t.Cleanup(handler.Close)
	b := openTab(t, proxy.URL+"/tools/rove/#since=2026-03-01T18:00:00Z&until=2026-03-01T19:00:00Z",
		chromedp.IgnoreCertErrors, chromedp.Env("TZ=Asia/Kolkata"))
	b.shows("#total", "1,040 in all")
	b.until(`all("#chart rect.violated").length == 60 && /^reversed\s*1,000Mar.2, 12:10.AMMar.2, 12:29.AM/.test(all("#by-cause tr")[0].textContent)`)
	b.photograph("incident")

	at := evaluate[[][]float64](b, `[42, 25].map((i) => document.querySelectorAll("#chart .slot")[i].getBoundingClientRect()).map((r) => [r.x + 3, r.y + 50])`)
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, at[0][0], at[0][1], chromedp.ButtonLeft), chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, at[1][0], at[1][1], chromedp.ButtonLeft))
	b.until(`all("#brush")[0].getBoundingClientRect().width > 300`)
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, at[1][0], at[1][1], chromedp.ButtonLeft))
	b.shows("#total", "165 in all")
	b.do(chromedp.Reload())
	b.until(`all("#chart rect.violated").length == 18 && /Mar.1, 11:55.PM to Mar.2, 12:13.AM/.test(all(".chip")[0].textContent)`)

	b.write("#filter-range", "all")
	b.shows("#total", "1,040 in all")
	b.until(`all("#chart rect.violated").length == 1 && all(".chip").length == 0`)
}

// TestScreenshot makes docs/page.png, from a real cluster under the Kestrel workload. It takes as long as the incident that it shows.
func TestScreenshot(t *testing.T) {
	if *screenshots == "" {
		t.Skip("it runs with -screenshots DIR")
	}
	prepareCluster(t)
	cluster := local.StartTest(t, local.Options{Nodes: 7})
	rove := func(args ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), local.Build(t), append(args, "--url", strings.Join(cluster.URLs(), ","))...)
	}
	put, load := rove("rules", "put", "--set=orders", "-"), rove("load", "--rate=400", "--live=500", "--busy-keys=0", "--duration=20m")
	put.Stdin = strings.NewReader("entity: order\nrules: [{name: paid-first, when: shipped, require: placed -> paid}]")
	if output, err := put.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if err := load.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = load.Wait() })
	for i := range 17 {
		time.Sleep(30 * time.Second)
		if i >= 9 {
			sendOrders(t, cluster, 100*i, 100*i+min(90, 20*(i-8)), "payments", "paid", false)
		}
	}
	b := openTab(t, cluster.URLs()[0]+"/#since=15m&entity=order&key=o-1607")
	b.until(`all("#feed-rows tr").length > 20 && all("#by-link tr").length > 1 && !all("#tiles")[0].textContent.includes("–")`)
	b.shows("#diagram", "no link")
	time.Sleep(3 * time.Second) // for the map's hops
	b.photograph("page")
}

func TestTheTablesBlameTheRightCauseAndServiceAndShowAChosenShadowRule(t *testing.T) {
	prepareCluster(t)
	cluster := localtest.Start(t, `entity: order
rules:
  - {name: covered, when: shipped, require: paid as p, where: p.by == "nobody"}
  - {name: trial, mode: shadow, when: shipped, require: scanned}
`, "--pending-timeout", "2s")
	sendOrders(t, cluster, 0, 3, "bank", "paid", true)
	if _, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(`{"entity":"order","key":"gap","type":"shipped","source":"gate","seq":1,"after":{"bank":1}}`)); err != nil {
		t.Fatal(err)
	}
	b := openTab(t, cluster.Nodes[1].URL)
	b.hasRow("#by-cause", `unmet paid as p where p.by == "nobody"`, "3")
	b.hasRow("#by-link", "bank -> gate", "1")
	b.write("#filter-rule", "order trial")
	b.shows("#total", "4 in all")
}
