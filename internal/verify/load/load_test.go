package load

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
)

// small is a second of load, in which processes restart and every flaw is likely.
func small(urls []string, via Via) Options {
	w := kestrel.Default()
	w.Prefix, w.Rate, w.Live, w.Processes, w.Machines = NewPrefix(), 2000, 100, 20, len(urls)
	w.Lifetime, w.Violations, w.Late = 2*time.Second, 0.1, 0.1
	return Options{Workload: w, Cluster: apiclient.Config{URLs: urls}, Via: via, Duration: time.Second}
}

func mustBeClean(t *testing.T, o Options) *Report {
	t.Helper()
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if v := r.Verdicts; r.Faults() > 0 || v.Expected == 0 || v.Received != v.Expected {
		t.Fatalf("%d events lost, verdicts %+v", r.Unacknowledged, v)
	}
	return r
}

func TestOnCluster(t *testing.T) {
	cluster := local.StartTest(t, local.Options{Nodes: 3})
	urls := cluster.URLs()

	for _, via := range []Via{Client, HTTP, Stream} {
		t.Run(string(via), func(t *testing.T) {
			o := small(urls, via)
			o.Workload.Shared = kestrel.Shared{Writers: 3, Rate: 100}
			o.Workload.Burst = kestrel.Burst{For: time.Second / 2, Factor: 2, Parcels: 30}
			r := mustBeClean(t, o)
			if r.Verdicts.Violations == 0 || r.ArrivalOrder.FalseAlarms == 0 || r.ToVerdict == nil || r.Hot == nil || r.ToAck == nil {
				t.Errorf("part of the report is empty: %+v", r)
			}
		})
		t.Run(string(via)+" at full speed", func(t *testing.T) {
			o := small(urls, via)
			o.FullSpeed, o.Window, o.Lanes, o.Duration = true, 500, 2, time.Second/4
			mustBeClean(t, o)
		})
	}

	for _, shape := range []kestrel.Shape{kestrel.Onward, kestrel.Deciding} {
		for _, via := range []Via{Client, HTTP} {
			t.Run(string(shape)+" via "+string(via), func(t *testing.T) {
				o := small(urls, via)
				o.Workload.Shape, o.SkipHistory, o.Split = shape, true, o.Duration/2
				r := mustBeClean(t, o)
				if r.BeforeSplit.Count+r.AfterSplit.Count != r.ToVerdict.Count {
					t.Errorf("%+v and %+v don't add up to %+v", r.BeforeSplit, r.AfterSplit, r.ToVerdict)
				}
			})
		}
	}

	t.Run("parts add up to the whole", func(t *testing.T) {
		whole, o := mustBeClean(t, small(urls, Stream)), small(urls, Stream)
		var sum Report
		for i := range 2 {
			o.Part.Index, o.Part.Of, o.WholeStream = i, 2, i == 0
			text, _ := json.Marshal(mustBeClean(t, o))
			var part Report
			if err := errors.Join(json.Unmarshal(text, &part), sum.Merge(&part)); err != nil {
				t.Fatal(err)
			}
		}
		if sum.Verdicts.Expected != whole.Verdicts.Expected || sum.ToVerdict.Count != whole.ToVerdict.Count {
			t.Errorf("parts: %+v, %+v; whole: %+v, %+v", sum.Verdicts, sum.ToVerdict, whole.Verdicts, whole.ToVerdict)
		}
		if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "earlier run") {
			t.Errorf("using a prefix again gave %v", err)
		}
	})

	t.Run("every kind of bad verdict is caught", func(t *testing.T) {
		o := small(urls, HTTP)
		o.SubscribeAt, o.Settle = tamperingProxy(t, urls[0]), 3*time.Second
		r, err := Run(t.Context(), o)
		if err != nil {
			t.Fatal(err)
		}
		if v := r.Verdicts; v.Wrong != 1 || v.Missing != 1 || v.Doubled != 1 || v.Inconclusive != 1 {
			t.Errorf("want one of each, got %+v", v)
		}
	})

	t.Run("a user's rules are left alone", func(t *testing.T) {
		const own = "entity: order\nrules:\n  - name: once\n    never: shipped, shipped\n"
		if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(own)); err != nil {
			t.Fatal(err)
		}
		o := small(urls, HTTP)
		if _, err := Run(t.Context(), o); !errors.Is(err, ErrOtherRules) {
			t.Fatalf("got %v", err)
		}
		o.ReplaceRules = true
		mustBeClean(t, o)
	})

	t.Run("rules that include the workload's stay", func(t *testing.T) {
		const more = kestrel.Rules + "---\nentity: invoice\nrules:\n  - name: once\n    never: sent, sent\n"
		node := cluster.Nodes[0].Client()
		if _, err := node.PutRules(t.Context(), []byte(more)); err != nil {
			t.Fatal(err)
		}
		mustBeClean(t, small(urls, HTTP))
		if text, err := node.Rules(t.Context()); err != nil || string(text) != more {
			t.Errorf("the rules are now %q: %v", text, err)
		}
	})
}

// tamperingProxy fronts a node, and spoils the first four satisfied verdicts that are followed, each in its own way.
func tamperingProxy(t *testing.T, node string) string {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	const satisfied = `"satisfied"`
	var mu sync.Mutex
	spoilers := []func(string) string{
		func(line string) string { return strings.Replace(line, satisfied, `"violated"`, 1) },
		func(line string) string { return strings.Replace(line, satisfied, `"inconclusive"`, 1) },
		func(line string) string { return line + line },
		func(string) string { return "" },
	}
	spoil := func(line string) string {
		mu.Lock()
		defer mu.Unlock()
		if len(spoilers) > 0 && strings.Contains(line, satisfied) {
			line, spoilers = spoilers[0](line), spoilers[1:]
		}
		return line
	}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) },
		ModifyResponse: func(response *http.Response) error {
			if response.Request.URL.Query().Get("follow") == "true" {
				response.Body = mapLines(response.Body, spoil)
			}
			return nil
		},
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func mapLines(from io.ReadCloser, change func(string) string) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		defer from.Close()
		defer w.Close()
		for lines := bufio.NewScanner(from); lines.Scan(); {
			if _, err := io.WriteString(w, change(lines.Text()+"\n")); err != nil {
				return
			}
		}
	}()
	return r
}

func TestFileEndsEachParcelWithItsDelivery(t *testing.T) {
	w, err := kestrel.New(kestrel.Default())
	if err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	written, err := WriteEvents(t.Context(), &file, w, 500, func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	var parser event.Parser
	last, lines := map[string]string{}, 0
	for _, line := range event.Lines(file.Bytes()) {
		var e event.Event
		if err := parser.Parse(line, &e); err != nil {
			t.Fatal(err)
		}
		last[e.Key], lines = e.Type, lines+1
	}
	if lines != written || len(last) != 500 {
		t.Errorf("%d lines of %d parcels, want %d of 500", lines, len(last), written)
	}
	for key, eventType := range last {
		if eventType != "delivered" {
			t.Errorf("%s ends with %s", key, eventType)
		}
	}
}
