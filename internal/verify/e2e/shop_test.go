package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

var shopOrders = flag.Int("orders", 1000, "how many orders the partly instrumented shop takes")

const shopRules = `entity: order
ends: [shipped, cancelled]
rules:
  - {name: paid-first, when: shipped, require: placed -> captured}
  - {name: paid-in-full, when: captured as c, require: placed as p, where: c.cents >= p.cents}
  - {name: in-stock, when: shipped, require: reserved -> not released}
  - {name: not-cancelled, when: shipped, forbid: cancelled}
  - {name: one-capture, never: "captured, captured"}
  - {name: no-race, never: cancelled || shipped}
  - {name: refund-cap, when: refunded, assert: 'sum("refunded", attrs.cents) <= sum("captured", attrs.cents)'}
  - {name: finished, when: placed, expect: (shipped | cancelled), within: 10s}
`

var shopBugs = []string{"unpaid", "underpaid", "unreserved", "released", "cancelled", "captured twice", "race", "over-refunded", "stuck"}

// shop has a front, and payments and a depot behind a proxy that fails 1% of its calls. Every order also asks a tax service, which has no library.
type shop struct {
	*testing.T
	front           *client.Client
	web             *http.Client
	tax, pay, depot string
	done            sync.Map // the token of each step that was carried out, which a retry follows
	prefix          string
	services        []*client.Client
}

func openShop(t *testing.T, nodes []*local.Node, listed bool) *shop {
	s := &shop{T: t, prefix: fmt.Sprint(listed, "-")}
	serve := func(h http.Handler) *httptest.Server {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server
	}
	tax := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	start := func(name string, node int, uninstrumented ...string) *client.Client {
		c, err := client.New(client.Options{Name: name, Nodes: []string{nodes[node].URL}, Uninstrumented: uninstrumented, OnError: func(error) {}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close(context.Background()) })
		s.services = append(s.services, c)
		return c
	}
	behindProxy := func(c *client.Client) string {
		target, _ := url.Parse(serve(c.Middleware(s.handler(c))).URL)
		proxy := httputil.NewSingleHostReverseProxy(target)
		return serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch rand.IntN(200) {
			case 0: // the answer is lost
				proxy.ServeHTTP(httptest.NewRecorder(), r)
				w.WriteHeader(http.StatusBadGateway)
			case 1:
				w.WriteHeader(http.StatusBadGateway)
			default:
				proxy.ServeHTTP(w, r)
			}
		})).URL
	}
	s.front = start("front", 0, map[bool][]string{true: {tax.Listener.Addr().String()}}[listed]...)
	s.web = &http.Client{Transport: s.front.Transport(&http.Transport{MaxIdleConnsPerHost: 16})}
	s.tax, s.pay, s.depot = tax.URL, behindProxy(start("payments", 1)), behindProxy(start("depot", 2))
	return s
}

func (s *shop) handler(c *client.Client) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if token, again := s.done.Load(r.URL.RawQuery); again {
			c.Absorb(r.Context(), token.(string))
			return
		}
		cents, _ := strconv.Atoi(r.FormValue("cents"))
		s.done.Store(r.URL.RawQuery, c.Export(c.Emit(r.Context(), "order", r.FormValue("key"), r.FormValue("type"), client.Int("cents", cents))))
	})
}

func (s *shop) order(key, bug string) {
	ctx, steps := s.front.Emit(client.Fork(s.Context()), "order", key, "placed", client.Int("cents", 100)), 0
	call := func(ctx context.Context, service, eventType string, cents int) {
		steps++
		for status := 0; status != http.StatusOK; {
			r, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s?key=%s&type=%s&cents=%d&step=%d", service, key, eventType, cents, steps), nil)
			response, err := s.web.Do(r)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
				status, err = response.StatusCode, errors.Join(err, response.Body.Close())
			}
			if err != nil {
				s.Error(err)
				return
			}
		}
	}
	when := func(wanted bool, service, eventType string, cents int) {
		if wanted {
			call(ctx, service, eventType, cents)
		}
	}
	call(ctx, s.tax, "", 0)
	when(bug != "unreserved", s.depot, "reserved", 0)
	when(bug != "unpaid", s.pay, "captured", map[bool]int{false: 100, true: 90}[bug == "underpaid"])
	when(bug == "captured twice", s.pay, "captured", 100)
	when(bug == "released", s.depot, "released", 0)
	when(bug == "cancelled", s.pay, "cancelled", 0)
	if bug == "race" {
		call(client.Fork(ctx), s.pay, "cancelled", 0)
	}
	when(bug != "stuck", s.depot, "shipped", 0)
	when(bug != "unpaid" && bug != "stuck" && bug != "race", s.pay, "refunded", map[bool]int{false: 10, true: 110}[bug == "over-refunded"])
}

// bugOf plants one in every fifth order.
func bugOf(order int) string {
	if order%5 != 0 {
		return ""
	}
	return shopBugs[order/5%len(shopBugs)]
}

// run returns for each order its verdicts that are not satisfied.
func (s *shop) run(node *local.Node) (reports [][]string) {
	const workers = 8
	var all sync.WaitGroup
	for worker := range workers {
		all.Go(func() {
			for i := worker; i < *shopOrders; i += workers {
				s.order(s.prefix+strconv.Itoa(i), bugOf(i))
			}
		})
	}
	all.Wait()
	u := user{T: s.T}
	for _, c := range s.services {
		u.must(c.Flush(s.Context()))
	}
	for i := range *shopOrders {
		var report []string
		u.eventually("an order is judged", func() bool {
			m, err := node.Client().Monitor(s.Context(), "order", s.prefix+strconv.Itoa(i))
			finished := slices.ContainsFunc(m.Verdicts, func(v verdict.Verdict) bool { return v.Rule == "finished" })
			report = nil
			for _, v := range m.Verdicts {
				if v.Outcome != verdict.Satisfied {
					report = append(report, fmt.Sprint(v.Rule, " ", v.Outcome, " ", v.Reason))
				}
			}
			return err == nil && finished && m.Status != request.Pending
		})
		slices.Sort(report)
		reports = append(reports, report)
	}
	return reports
}

func TestAPartlyInstrumentedShopGetsRightVerdicts(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, shopRules).Nodes
	var listed, unlisted [][]string
	t.Run("shops", func(t *testing.T) {
		t.Run("listed", func(t *testing.T) { t.Parallel(); listed = openShop(t, nodes, true).run(nodes[0]) })
		t.Run("unlisted", func(t *testing.T) { t.Parallel(); unlisted = openShop(t, nodes, false).run(nodes[0]) })
	})
	if t.Failed() {
		return
	}
	var healthy, bugs, alike int
	for i, report := range unlisted {
		switch bug := bugOf(i); {
		case bug == "":
			if healthy++; len(report)+len(listed[i]) > 0 {
				t.Errorf("the healthy order %d has %q, and with the tax service listed %q", i, report, listed[i])
			}
		case len(report) == 0:
			t.Errorf("order %d passes, though it is %s", i, bug)
		default:
			if bugs++; slices.Equal(report, listed[i]) {
				alike++
			}
		}
	}
	t.Logf("there were %d healthy orders, and %d of %d bugs are reported as with the tax service listed", healthy, alike, bugs)
	if alike*100 < bugs*80 {
		t.Error("those are too few")
	}
}
