package forward

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

func TestAReusedKeysVerdictIsNoRepeat(t *testing.T) {
	t.Parallel()
	now := time.Now()
	given := func(key int, after time.Duration) []byte {
		v := violation(key)
		v.UnixMilli = now.Add(after).UnixMilli()
		return verdict.AppendJSON(nil, v)
	}
	streams := map[string][][]byte{
		"":  {given(1, -3*time.Hour), given(2, -time.Minute), given(3, -3*time.Hour), []byte(`{"cursor":"1"}`)},
		"2": {given(1, 0), given(2, 0), given(3, -3*time.Hour), given(4, 5*time.Hour), []byte(`{"cursor":"3"}`)},
		"3": {given(4, 5*time.Hour+time.Minute), []byte(`{"cursor":"4"}`)}, // no loss lies between the two
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch after := r.URL.Query().Get("after"); {
		case r.URL.Path == "/v1/cluster":
			fmt.Fprintf(w, `{"retain_ms":1,"retain_ms_of":{"":%d,"other":1}}`, time.Hour.Milliseconds())
		case after == "1":
			http.Error(w, `{"code":"cursor_gone","error":"the cluster was restored","cursor":"2"}`, http.StatusGone)
		default:
			w.Header().Set("Content-Type", "application/x-ndjson")
			for _, line := range streams[after] {
				fmt.Fprintf(w, "%s\n", line)
			}
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))
	t.Cleanup(node.Close)
	receiver := &tape{}
	c := configFor(t, 0, receiver)
	var err error
	c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	for _, cursor := range []int{1, 3, 4} {
		runUntil(t, c, "the cursor is stored", func() bool { return storedCursor(c) == cursor })
	}
	if want := []string{"P1 violated", "P2 violated", "P3 violated", "P1 violated", "P4 violated", "P4 violated"}; !slices.Equal(receiver.got, want) {
		t.Errorf("it delivered %q, not %q", receiver.got, want)
	}
}

func TestAVerdictThatIsSetAsideReplacesNoOther(t *testing.T) {
	t.Parallel()
	receiver := &tape{}
	c, again := configFor(t, 0, receiver), violation(1)
	again.Outcome, again.Reason = verdict.Inconclusive, verdict.MissingEvent
	for _, v := range []*verdict.Verdict{violation(1), again, again} {
		must(t, c.setAside(v.ID(), verdict.AppendJSON(nil, v), os.ErrDeadlineExceeded))
	}
	c.count = c.newCounters()
	must(t, c.tryRefused(t.Context()))
	if slices.Sort(receiver.got); !slices.Equal(receiver.got, []string{"P1 inconclusive", "P1 violated"}) {
		t.Errorf("it delivered %q", receiver.got)
	}
}

// The key's two lives are three hours apart, under a retention of one, and a 410 falls between them.
func TestAReusedKeysVerdictIsNoRepeatThoughTheRetentionIsRaised(t *testing.T) {
	t.Parallel()
	forwardBoth := func(later time.Duration) error {
		var retention atomic.Int64
		retention.Store(time.Hour.Milliseconds())
		first, second := violation(0), violation(0)
		first.UnixMilli, second.UnixMilli = time.Now().Add(-3*time.Hour).UnixMilli(), time.Now().UnixMilli()
		streams := map[string]string{
			"":  fmt.Sprintf("%s\n{\"cursor\":\"1\"}\n", verdict.AppendJSON(nil, first)),
			"2": fmt.Sprintf("%s\n{\"cursor\":\"3\"}\n", verdict.AppendJSON(nil, second)),
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch after := r.URL.Query().Get("after"); {
			case r.URL.Path == "/v1/cluster":
				fmt.Fprintf(w, `{"retain_ms":%d}`, retention.Load())
			case after == "1":
				retention.Store(later.Milliseconds())
				http.Error(w, `{"code":"cursor_gone","error":"verdicts have expired","cursor":"2"}`, http.StatusGone)
			default:
				w.Header().Set("Content-Type", "application/x-ndjson")
				fmt.Fprint(w, streams[after])
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		}))
		defer node.Close()
		receiver := &tape{}
		c := configFor(t, 0, receiver)
		var err error
		c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{node.URL}})
		must(t, err)
		for _, cursor := range []int{1, 3} {
			runUntil(t, c, "the cursor is stored", func() bool { return storedCursor(c) == cursor })
		}
		if len(receiver.got) != 2 {
			return fmt.Errorf("it has delivered %d of the two", len(receiver.got))
		}
		return nil
	}
	must(t, forwardBoth(time.Hour))
	must(t, forwardBoth(24*time.Hour))
}

func TestARetentionMayHaveBeenAnythingBetweenTwoPutsThatNobodyWatched(t *testing.T) {
	t.Parallel()
	const day = 24 * 3600 * 1000
	for puts, want := range []int64{day, day, 0} {
		var r retentions
		r.note(&schema.Cluster{RetainMS: day, RulesVersion: 1}, day)
		r.note(&schema.Cluster{RetainMS: day, RulesVersion: 1 + uint64(puts)}, 2*day)
		if before, after := r.shortestSince("parcel", day), r.shortestSince("parcel", 3*day); before != want || after != day {
			t.Errorf("with %d puts, the shortest is %d ms, and %d ms afterwards", puts, before, after)
		}
	}
}
