package client

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

func TestAKeyThatReturnsToItsStripeNeverRepeatsAnID(t *testing.T) {
	const remembered, keys = 3 * stripeKeys, 12 * stripeKeys
	type named struct {
		key int
		ID
	}
	stripes, seen := newKeyStripes("p", remembered), map[named]bool{}
	for round := range 3 {
		for key := range keys {
			hash := hashKey("parcel", strconv.Itoa(key))
			p := stripes.next("", hash, nil, 0)
			stripes.release(p.state)
			if seen[named{key, p.ID}] || round > 0 && p.Seq == 1 && !p.resumes {
				t.Fatalf("key %d got %+v in round %d", key, p, round)
			}
			seen[named{key, p.ID}] = true
		}
		if round == 0 && stripes.evicted() != keys-remembered {
			t.Fatalf("%d of %d keys were evicted, with room for %d", stripes.evicted(), keys, remembered)
		}
	}
}

// Answers come in batches, and each evicts many keys.
func TestNewKeysTakeTheStatesOfEvictedOnes(t *testing.T) {
	stripes, batch, key := newKeyStripes("p", stripeKeys), make([]*keyState, 100), keyHash(0)
	round := func() {
		for i := range batch {
			key++
			batch[i] = stripes.next("", key, nil, 0).state
		}
		for _, state := range batch {
			stripes.release(state)
		}
	}
	for range 100 {
		round()
	}
	if mean := testing.AllocsPerRun(100, round); mean > 1 {
		t.Errorf("%d new keys allocate %v times", len(batch), mean)
	}
}

// Evictions, and the ends of sources by age, race with the keys' next events.
func TestKeysThatAreEvictedAsTheyReturnKeepTheirOrder(t *testing.T) {
	const writers, each, keys = 8, 20_000, 24
	stripes := newKeyStripes("p", 4)
	stripes.setRetain(&clientproto.Greeting{Retain: 50})
	var (
		clock  atomic.Int64
		latest [keys]struct {
			sync.Mutex
			place
			generation int
			held       atomic.Int32
		}
		wg sync.WaitGroup
	)
	for writer := range writers {
		wg.Go(func() {
			random := rand.New(rand.NewPCG(uint64(writer), 0))
			for range each {
				key := random.IntN(1 + random.IntN(keys))
				last := &latest[key]
				last.Lock()
				p := stripes.next("", keyHash(key), nil, time.Duration(clock.Add(1)))
				generation, _ := strconv.Atoi(p.Source[len("p#"):])
				held := last.held.Add(1) > 1
				goesOn := p.Source == last.Source && p.Seq == last.Seq+1
				startsAnew := p.Seq == 1 && !held && (last.Seq == 0 || p.resumes && generation > last.generation)
				if !goesOn && !startsAnew {
					t.Errorf("key %d got %+v after %+v", key, p, last.place)
				}
				last.place, last.generation = p, generation
				last.Unlock()
				last.held.Add(-1)
				stripes.release(p.state)
			}
		})
	}
	wg.Wait()
	kept := 0
	for i := range stripes[0].buckets {
		for k := stripes[0].index.Load().buckets[i].first; k != nil; k = k.next {
			kept++
		}
	}
	if kept != 4 {
		t.Errorf("%d keys are kept, with room for 4", kept)
	}
}
