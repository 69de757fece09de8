package shard

import (
	"strconv"
	"testing"
	"time"
)

func TestWalksForEndlessFiltersTakeLittleOfANode(t *testing.T) {
	const homes, each, length = 200, 2 * time.Millisecond, 10 * time.Minute
	var w suspects
	var now, walked time.Duration
	for ; now < length; now = w.restUntil {
		w.took, walked, now = each, walked+homes*each, now+homes*each
		w.rest(homes, now)
	}
	if walked > length/25 {
		t.Errorf("walks took %v of %v", walked, length)
	}
	now += 2 * longestWalkRest
	w.took = each
	if w.rest(homes, now); w.restUntil-now > firstWalkRests*homes*each {
		t.Errorf("after a calm, the rest is still %v", w.restUntil-now)
	}
}

// Each entity's filter is renewed as soon as its walk has ended.
func TestAFilterWaitsForOneRestHoweverManyEntitiesHaveOne(t *testing.T) {
	const homes, each, entities = 200, 10 * time.Millisecond, 24
	var w suspects
	var now time.Duration
	var filteredAt [entities]time.Duration
	for i := range entities {
		w.entities = append(w.entities, strconv.Itoa(i))
	}
	for walk := range 10 * entities {
		now = max(now, w.restUntil) + each
		if waited := now - filteredAt[walk%entities]; waited > longestWalkRest+entities*each {
			t.Fatalf("the filter of walk %d waited %v", walk, waited)
		}
		entity := w.entities[0]
		w.took += each
		w.endWalk(homes, now)
		w.entities, filteredAt[walk%entities] = append(w.entities, entity), now
	}
	if now < 9*longestWalkRest {
		t.Errorf("ten rounds took only %v", now)
	}
}
