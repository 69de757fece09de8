package httpapi

import (
	"net/http"
	"testing"
	"time"
)

func TestFollowersPastTheLimitAreRefusedUntilOneLeaves(t *testing.T) {
	h := start(t)
	follow := func() *http.Response {
		resp, err := h.http.Client().Do(h.request(http.MethodGet, verdictsPath+"?follow=true", nil))
		h.must(err)
		t.Cleanup(func() { _ = resp.Body.Close() })
		return resp
	}
	var last *http.Response
	for i := range 128 {
		if last = follow(); last.StatusCode != http.StatusOK {
			t.Fatalf("follower %d got %s", i, last.Status)
		}
	}
	if resp := follow(); resp.StatusCode != http.StatusTooManyRequests { //nolint:bodyclose // at the cleanup
		t.Fatalf("one follower too many got %s", resp.Status)
	}
	h.get(verdictsPath, http.StatusOK)
	h.must(last.Body.Close())
	for deadline := time.Now().Add(time.Minute); follow().StatusCode != http.StatusOK; time.Sleep(10 * time.Millisecond) { //nolint:bodyclose // at the cleanup
		if time.Now().After(deadline) {
			t.Fatal("a follower that left has kept its place")
		}
	}
}
