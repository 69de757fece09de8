package shard

import (
	"testing"
	"time"
)

func TestWalksForEndlessFiltersTakeLittleOfANode(t *testing.T) {
	const homes, each, length = 200, 2 * time.Millisecond, 10 * time.Minute
	var w suspicion
	var now, walked time.Duration
	for ; now < length; now = w.restUntil {
		walked, now = walked+homes*each, now+homes*each
		w.rest(each, homes, now)
	}
	if walked > length/25 {
		t.Errorf("walks took %v of %v", walked, length)
	}
	now += 2 * longestWalkRest
	if w.rest(each, homes, now); w.restUntil-now > firstWalkRests*homes*each {
		t.Errorf("after a calm, the rest is still %v", w.restUntil-now)
	}
}
