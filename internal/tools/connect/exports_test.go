package connect_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	otel "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

// startReceiver returns what posts an export to a new connector for spans, and gives the answer's status and body.
func startReceiver(t *testing.T, cluster *local.Cluster) func(format, body string) (int, []byte) {
	address := connecttest.Address(t)
	connecttest.Start(t, fmt.Sprintf(`
- otlp: {listen: %q, wait: 500ms}
  events: [{match: span.name != "work", entity: parcel, key: 'attrs["parcel.id"]', type: span.name, at: start}]`, address), cluster.URLs()...)
	awaitListeners(t, address)
	return func(format, body string) (int, []byte) {
		t.Helper()
		response, err := http.Post("http://"+address+"/v1/traces", format, strings.NewReader(body))
		check(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if check(t, err); response.Header.Get("Content-Type") != format {
			t.Errorf("%s is answered with %s", format, response.Header.Get("Content-Type"))
		}
		return response.StatusCode, answer
	}
}

func TestAnExportIsAnsweredAsOTLPSays(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: none, never: seized}]}")
	post := startReceiver(t, cluster)
	unnamed := &otel.TracesData{ResourceSpans: []*otel.ResourceSpans{{ScopeSpans: []*otel.ScopeSpans{{Spans: []*otel.Span{{Name: "a"}, {Name: "b"}}}}}}}
	for format, codec := range map[string]struct {
		write   func(proto.Message) ([]byte, error)
		read    func([]byte, proto.Message) error
		partial string
	}{
		"application/json":       {protojson.Marshal, protojson.Unmarshal, `^{"partialSuccess":{"errorMessage":".+digits.+","rejectedSpans":"2"}}$`},
		"application/x-protobuf": {proto.Marshal, proto.Unmarshal, `^\x0a.\x08\x02\x12.+digits`},
	} {
		body, err := codec.write(unnamed)
		check(t, err)
		code, answer := post(format, string(body))
		if code != http.StatusOK || !regexp.MustCompile(codec.partial).Match(answer) {
			t.Errorf("two bad spans give %d, %q", code, answer)
		}
		var failure otel.Status // which has its message where an RPC's Status has
		code, answer = post(format, string(body[:len(body)-1]))
		if check(t, codec.read(answer, &failure)); code != http.StatusBadRequest || !strings.Contains(failure.GetMessage(), "not an export") {
			t.Errorf("a short body gives %d, %q", code, answer)
		}
	}

	// A Collector takes 20 MiB, and may join several such exports.
	if code, answer := post("application/json", strings.Repeat(" ", 41<<20)+exportOf("P", 1, "seized")); code != http.StatusOK || string(answer) != "{}" {
		t.Errorf("a large export gives %d, %q", code, answer)
	}
	wantOutcomes(t, cluster, map[string]string{"P": "violated"})
}

// An SDK gathers spans for seconds, so a trigger and a late answer can come in one export.
func TestSpansMeetADeadlineByTheirOwnTimes(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: placed, expect: paid, within: 2s}]}")
	post, began := startReceiver(t, cluster), time.Now().Add(-5*time.Second)
	for key, took := range map[string]time.Duration{"timely": time.Second, "late": 4 * time.Second} {
		for i, name := range []string{"placed", "paid"} {
			at := began.Add(time.Duration(i) * took).UnixNano()
			times := fmt.Sprintf(`"startTimeUnixNano":"%d","endTimeUnixNano":"%[1]d","name"`, at)
			if code, answer := post("application/json", strings.ReplaceAll(exportOf(key, i+1, name), `"name"`, times)); code != http.StatusOK {
				t.Fatalf("%d, %q", code, answer)
			}
		}
	}
	wantOutcomes(t, cluster, map[string]string{"timely": "satisfied", "late": "inconclusive"})
}
