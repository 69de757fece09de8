package apiclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

func clientOf(t *testing.T, nodes ...http.HandlerFunc) *Client {
	var urls []string
	for _, handler := range nodes {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	client, err := New(Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func answering(status int, body string, calls *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func TestPatienceEndsWithinTheRetention(t *testing.T) {
	var calls atomic.Int32
	client := clientOf(t, answering(503, "", &calls), answering(200, `{"retain_ms":60000}`, &calls))
	for most, want := range map[time.Duration]time.Duration{time.Hour: 30 * time.Second, 20 * time.Second: 20 * time.Second} {
		if got, err := client.SendTimeout(t.Context(), most); err != nil || got(nil) != want {
			t.Errorf("for %v: got %v, %v", most, got(nil), err)
		}
	}
}

func TestPatienceGoesByTheEntitiesThatAreSent(t *testing.T) {
	var calls atomic.Int32
	client := clientOf(t, answering(200, `{"retain_ms":2000,"retain_ms_of":{"":60000,"probe":2000}}`, &calls))
	got, err := client.SendTimeout(t.Context(), time.Hour)
	const rest = `,"key":"k","type":"t","source":"s","seq":1}` + "\n"
	const parcel, probe = `{"entity":"parcel"` + rest, `{"entity": "pr\u006fbe"` + rest
	if err != nil || got([]byte(parcel)) != 30*time.Second || got([]byte(parcel+probe)) != time.Second {
		t.Errorf("got %v and %v: %v", got([]byte(parcel)), got([]byte(parcel+probe)), err)
	}
}

func TestSendStaysWithTheNodeThatWorks(t *testing.T) {
	var bad, good atomic.Int32
	client := clientOf(t, answering(503, "", &bad), answering(429, "", &bad), answering(409, `{"acked":1,"conflicts":[{"line":2}]}`, &good))
	for range 2 {
		if answer, err := client.Send(t.Context(), nil); err != nil || answer.Acked != 1 || answer.Conflicts[0].Line != 2 {
			t.Fatalf("got %+v, %v", answer, err)
		}
	}
	if bad.Load() != 2 || good.Load() != 2 {
		t.Errorf("%d calls to failing nodes, %d to the good one", bad.Load(), good.Load())
	}
}

func TestSendRepeatsOnlyWhatMaySucceed(t *testing.T) {
	var calls atomic.Int32
	_, err := clientOf(t, answering(400, `{"code":"bad_event","error":"line 3: no","line":3}`, &calls)).Send(t.Context(), nil)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Body.Line != 3 || calls.Load() != 1 {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}

	ctx, cancel := context.WithCancel(t.Context())
	busy := answering(503, `{"error":"catching up"}`, &calls)
	_, err = clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if busy(w, r); calls.Load() == 4 {
			cancel()
		}
	}).Send(ctx, nil)
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "catching up") {
		t.Errorf("got %v", err)
	}
}

func TestNewRefusesBadSettings(t *testing.T) {
	for _, c := range []Config{{}, {URLs: []string{"ftp://host"}}, {URLs: []string{""}}, {URLs: []string{"host:1"}, CAFile: "client.go"}} {
		if _, err := New(c); err == nil {
			t.Errorf("%+v was accepted", c)
		}
	}
}

// script serves one line for each word, and then hangs up. A capital letter is a verdict's
// key, "#x" a cursor, "end" the complete line, "half" a broken line and "hang" silence.
func script(t *testing.T, wantAfter, words string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if after := r.URL.Query().Get("after"); after != wantAfter {
			t.Errorf("asked for after=%q, want %q", after, wantAfter)
		}
		w.Header().Set("Content-Type", schema.VerdictsType)
		for word := range strings.FieldsSeq(words) {
			switch {
			case word == "end":
				fmt.Fprintln(w, `{"cursor":"end","complete":true}`)
			case word == "half":
				fmt.Fprint(w, `{"id":"12`)
			case word == "hang":
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			case word[0] == '#':
				fmt.Fprintf(w, "{\"cursor\":%q}\n", word[1:])
			default:
				fmt.Fprintf(w, "%s\n", verdict.AppendJSON(nil, &verdict.Verdict{Key: word, Outcome: verdict.Violated}))
			}
		}
	}
}

func TestVerdictsResumeWithNoLossAndNoRepeat(t *testing.T) {
	for want, nodes := range map[string][]http.HandlerFunc{
		"ABCD":  {script(t, "", "A #1 B C half"), script(t, "1", "C D B end")},
		"ABC":   {script(t, "", "A B hang"), script(t, "", "B A C end")},
		"ABCDE": {script(t, "", "A B C"), script(t, "", "A #1 B D"), script(t, "1", "D C B E end")},
		"AA":    {script(t, "", "A A end")}, // a node's own repeats must show
	} {
		stream, err := clientOf(t, nodes...).Verdicts(t.Context(), Query{})
		if err != nil {
			t.Fatal(err)
		}
		var keys []string // kept, to show that later lines leave the strings alone
		for err == nil {
			var v *verdict.Verdict
			if v, err = stream.Next(); err == nil {
				keys = append(keys, v.Key)
			}
		}
		stream.Close()
		if got := strings.Join(keys, ""); got != want || !errors.Is(err, io.EOF) || stream.Cursor() != "end" {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
}

func TestVerdictsRefuseAServerThatIsNotRove(t *testing.T) {
	var calls atomic.Int32
	for _, body := range []string{"", "<html>Welcome</html>", `{"status":"ok"}`} {
		_, err := clientOf(t, answering(200, body, &calls)).Verdicts(t.Context(), Query{Follow: true})
		if err == nil || !strings.Contains(err.Error(), "is not a rove node") {
			t.Errorf("for the answer %q: got %v", body, err)
		}
	}
}

func TestEndingTheContextEndsNext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := clientOf(t, script(t, "", "#1 hang")).Verdicts(ctx, Query{Follow: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	time.AfterFunc(10*time.Millisecond, cancel)
	if _, err := stream.Next(); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkVerdicts(b *testing.B) {
	v := verdict.Verdict{Entity: "parcel", Key: "P1234567", Message: "cleared (customs-3:1), then paid (pay-12:1), happened before the trigger"}
	v.Rule, v.Trigger.Source, v.Trigger.Seq = "release-order", "depot-4", 1
	lines := strings.Repeat(string(verdict.AppendJSON(nil, &v))+"\n", 1000) + `{"cursor":"c"}` + "\n"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", schema.VerdictsType)
		for r.Context().Err() == nil {
			fmt.Fprint(w, lines)
		}
	}))
	defer server.Close()
	client, _ := New(Config{URLs: []string{server.URL}})
	stream, err := client.Verdicts(b.Context(), Query{Follow: true})
	if err != nil {
		b.Fatal(err)
	}
	defer stream.Close()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := stream.Next(); err != nil {
			b.Fatal(err)
		}
	}
}

func TestSendStaysWithABusyNodeThatHasJustTakenEvents(t *testing.T) {
	var own, other atomic.Int32
	busyOnce := func(w http.ResponseWriter, _ *http.Request) {
		if own.Add(1) == 2 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(w, `{"acked":1}`)
	}
	client := clientOf(t, busyOnce, answering(200, `{"acked":1}`, &other))
	for range 2 {
		if _, err := client.Send(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		client.took.Load().at = time.Now().Add(time.Hour) // however slow this test is
	}
	if own.Load() != 3 || other.Load() != 0 {
		t.Errorf("%d calls to its own node, and %d to the other", own.Load(), other.Load())
	}
	client.took.Load().at = time.Now().Add(-busyPatience)
	own.Store(1)
	if _, err := client.Send(t.Context(), nil); err != nil || other.Load() != 1 {
		t.Errorf("%d calls to the other node, once its own has taken nothing for long: %v", other.Load(), err)
	}
}
