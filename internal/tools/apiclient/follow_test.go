package apiclient

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
)

// firstVerdict follows the nodes, and returns the first verdict's key.
func firstVerdict(t *testing.T, nodes ...http.HandlerFunc) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	stream, err := clientOf(t, nodes...).Verdicts(ctx, Query{After: "1", Follow: true})
	if err != nil {
		return "", err
	}
	defer stream.Close()
	v, err := stream.Next()
	if err != nil {
		return "", err
	}
	return v.Key, nil
}

func TestAFollowerLeavesANodeThatIsNotReady(t *testing.T) {
	t.Parallel()
	cutOff := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", schema.VerdictsType)
		for ; r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			fmt.Fprintln(w, `{"cursor":"1","ready":false}`)
			w.(http.Flusher).Flush()
		}
	}
	if key, err := firstVerdict(t, cutOff, http.NotFound, script(t, "1", "A hang")); key != "A" {
		t.Errorf("got %q, %v", key, err)
	}
}

// A node doesn't keep a follower waiting for a slow shard, whose news of a loss then ends the stream.
func TestAFollowerGetsTheLossOfASlowShard(t *testing.T) {
	t.Parallel()
	_, err := firstVerdict(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("follow") {
			http.Error(w, `{"code":"cursor_gone","error":"expired","cursor":"2"}`, http.StatusGone)
			return
		}
		w.Header().Set("Trailer", schema.ErrorTrailer)
		script(t, "1", "#1")(w, r)
		w.Header().Set(schema.ErrorTrailer, string(schema.CursorGone))
	})
	if CursorPastLoss(err) != "2" {
		t.Errorf("got %v", err)
	}
}

// Each round may show the loss of one more shard.
func TestEachCursorPastALossIsUsedAtOnce(t *testing.T) {
	t.Parallel()
	const rounds = 40
	ctx, cancel := context.WithTimeout(t.Context(), 2*resumeLimit)
	defer cancel()
	stream, err := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if after := r.URL.Query().Get("after"); len(after) < rounds {
			http.Error(w, `{"code":"cursor_gone","error":"expired","cursor":"1`+after+`"}`, http.StatusGone)
			return
		}
		w.Header().Set("Content-Type", schema.VerdictsType)
	}).Verdicts(ctx, Query{After: "1", PastLoss: true})
	if err != nil {
		t.Fatal(err)
	}
	stream.Close()
}
