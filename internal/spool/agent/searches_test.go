package agent

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// Pumps come and go at random. Some are paused for good, and some end when they are asked.
func TestEachChangeOfANeighbourhoodIsFollowedByASearchAndFewAreMade(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), searches{byName: map[string]*neighbourhood{}}
			var mu sync.Mutex
			var changed, searched time.Time
			var probes, present int
			start := func(paused, dies bool) (end func()) {
				near, far := net.Pipe()
				l := &line{conn: near}
				mu.Lock()
				defer mu.Unlock()
				changed, present = time.Now(), present+1
				answer, leave := s.join("here", l)
				end = sync.OnceFunc(func() {
					mu.Lock()
					defer mu.Unlock()
					changed, present = time.Now(), present-1
					far.Close()
					leave()
				})
				go func() {
					for {
						if _, _, err := clientproto.ReadLineFrame(far, nil); err != nil || paused {
							return
						} else if dies {
							end()
							return
						}
						mu.Lock()
						searched, probes = time.Now(), probes+present
						mu.Unlock()
						answer()
					}
				}()
				return end
			}
			ends, began := []func(){start(false, false)}, time.Now()
			for range 10 {
				for range random.IntN(200) {
					time.Sleep(time.Duration(1+random.IntN(1000)) * time.Microsecond)
					if i := random.IntN(len(ends)); i > 0 && random.IntN(3) == 0 {
						ends[i]()
						ends = slices.Delete(ends, i, i+1)
					} else {
						ends = append(ends, start(random.IntN(50) == 0, random.IntN(10) == 0))
					}
				}
				mu.Lock()
				if most := 2 * (int(time.Since(began)/restForALine) + 2*len(ends) + 10); probes > most {
					t.Fatalf("seed %d: %d pumps made %d probes in %v", seed, present, probes, time.Since(began))
				}
				mu.Unlock()
				time.Sleep(time.Minute)
				mu.Lock()
				if searched.Before(changed) {
					t.Fatalf("seed %d: no search has followed the last change", seed)
				}
				began, probes = time.Now(), 0
				mu.Unlock()
			}
			for _, end := range ends {
				end()
			}
			time.Sleep(time.Minute)
			s.mu.Lock()
			defer s.mu.Unlock()
			if len(s.byName) > 0 {
				t.Errorf("seed %d: an empty neighbourhood is kept", seed)
			}
		})
	}
}
