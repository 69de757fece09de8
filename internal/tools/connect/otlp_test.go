package connect_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

const (
	spanRules = `
entity: parcel
rules:
  - {name: paid-first, when: released, require: 'paid[attrs.amount == 12.5]'}
  - {name: not-seized, when: released, forbid: seized, unordered: ignore}
`
	spanMapping = `
- otlp: {listen: %q, sync: [payments], %s}
  events:
    - {match: span.service == "payments" && !span.error, entity: parcel, key: 'attrs["parcel.id"]', type: span.name, attrs: {amount: attrs.amount}}
    - {match: span.service == "depot", entity: parcel, key: 'attrs["parcel.id"]', type: span.name, at: start}
`
	collectorConfig = `yaml:
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
processors: {batch: {}}
exporters: {otlp_http: {endpoint: "http://%s", encoding: %s}}
service:
  telemetry: {metrics: {level: none}, logs: {level: warn}}
  pipelines: {traces: {receivers: [otlp], processors: [batch], exporters: [otlp_http]}}
`
)

func awaitListeners(t testing.TB, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		await(t, address, func() bool {
			conn, err := net.Dial("tcp", address)
			return err == nil && conn.Close() == nil
		})
	}
}

// Each trace is split between two connectors. One gets its spans from the SDK, and the other by way of a Collector.
func TestSpansFromAnSDKAndACollector(t *testing.T) {
	python, program := os.Getenv("ROVE_CONNECT_PYTHON"), os.Getenv("ROVE_COLLECTOR")
	if python == "" || program == "" {
		t.Skip("run `.ci/run connect`, which installs an SDK and a Collector")
	}
	for _, encoding := range []string{"proto", "json"} {
		t.Run(encoding, func(t *testing.T) {
			cluster := localtest.Start(t, spanRules)
			first, second, between := connecttest.Address(t), connecttest.Address(t), connecttest.Address(t)
			peers := fmt.Sprintf("peers: [%q, %q]", first, second)
			connecttest.Start(t, fmt.Sprintf(spanMapping, first, peers), cluster.Nodes[0].URL)
			connecttest.Start(t, fmt.Sprintf(spanMapping, second, peers), cluster.Nodes[1].URL)
			collector := exec.CommandContext(t.Context(), program, "--config", fmt.Sprintf(collectorConfig, between, second, encoding))
			collector.Stderr = t.Output()
			check(t, collector.Start())
			t.Cleanup(func() { _ = collector.Wait() })
			awaitListeners(t, first, second, between)

			if output, err := exec.CommandContext(t.Context(), python, "testdata/traced.py", "http://"+first, "http://"+between).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			want := map[string]string{"unpaid": "inconclusive inconclusive", "declined": "inconclusive inconclusive", "seized": "satisfied violated"}
			for i := range 20 {
				want[fmt.Sprint("good-", i)] = "inconclusive satisfied"
			}
			wantOutcomes(t, cluster, want)
			raw, err := cluster.Nodes[2].Client().Trace(t.Context(), "parcel", "seized")
			check(t, err)
			var holders []string
			for _, arrival := range raw.Events {
				if strings.Contains(string(arrival.Event), "12.5") {
					holders = append(holders, arrival.Node)
				}
			}
			if taker := cluster.Nodes[1].Name; strings.Join(holders, " ") != taker+" "+taker {
				t.Errorf("the attributes of two spans are on %v", holders)
			}
		})
	}
}

// exportOf returns an export of a parcel's nth step. Its span is the grandchild of that of the step before.
func exportOf(parcel string, n int, name string) string {
	ids := func(span int) string {
		return fmt.Sprintf(`"traceId":"%032x","spanId":"%016x","parentSpanId":"%016x"`, parcel, span, span-1)
	}
	return fmt.Sprintf(`{"resourceSpans":[{"scopeSpans":[{"spans":[{%s,"name":"work"},{%s,"name":%q,"attributes":[
		{"key":"parcel.id","value":{"stringValue":%q}},{"key":"amount","value":{"doubleValue":12.5}}]}]}]}]}`, ids(2*n-1), ids(2*n), name, parcel)
}

func TestExportsMayBeRepeatedBadOrCutOffByAKill(t *testing.T) {
	t.Setenv("SPAN_TOKEN", "s3cret")
	cluster, address := localtest.Start(t, spanRules), connecttest.Address(t)
	secure, field := certificate(t)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	post := func(status int, body string, header ...string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+"/v1/traces", strings.NewReader(body))
		check(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer s3cret"}}
		if header != nil {
			request.Header.Set(header[0], header[1])
		}
		response, err := client.Do(request)
		check(t, err)
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode != status {
			t.Fatalf("got %s, want %d: %s", response.Status, status, answer)
		}
	}
	start := func() *connecttest.Connector {
		mapping := fmt.Sprintf(`
- otlp: {listen: %q, token-env: SPAN_TOKEN, %s}
  events: [{match: span.name != "work", entity: parcel, key: 'attrs["parcel.id"]', type: span.name, attrs: attrs, at: start}]`, address, field)
		defer awaitListeners(t, address)
		return connecttest.Start(t, mapping, cluster.URLs()...)
	}
	c := start()
	post(http.StatusOK, exportOf("cut", 1, "paid"))
	post(http.StatusOK, exportOf("cut", 2, "released"))
	post(http.StatusOK, exportOf("repeated", 2, "released"))
	c.Crash()

	c = start()
	post(http.StatusOK, exportOf("repeated", 2, "released"))
	post(http.StatusOK, exportOf("repeated", 1, "paid"))
	cluster.Nodes[0].Kill()
	refused := exportOf("refused", 1, "released")
	post(http.StatusUnauthorized, refused, "Authorization", "Bearer guess")
	post(http.StatusUnsupportedMediaType, refused, "Content-Type", "text/plain")
	post(http.StatusUnsupportedMediaType, refused, "Content-Encoding", "br")
	post(http.StatusBadRequest, refused, "Content-Encoding", "gzip")
	post(http.StatusBadRequest, refused, "Content-Type", "application/x-protobuf")
	post(http.StatusBadRequest, refused[1:])
	post(http.StatusRequestEntityTooLarge, strings.Repeat(" ", 64<<20)+refused)
	wantOutcomes(t, cluster, map[string]string{"cut": "inconclusive inconclusive", "repeated": "inconclusive satisfied"})

	post(http.StatusOK, strings.Replace(refused, "parcel.id", "other", 1))
	if n := c.Metric("rejected_total"); n != 1 {
		t.Errorf("%v spans count as rejected", n)
	}
}
