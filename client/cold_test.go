package client

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
)

// BenchmarkColdKeys times the life of an event, but for its sending, in 40
// clients that share 80,000 live keys, so that few states are in a cache.
func BenchmarkColdKeys(b *testing.B) {
	clients := make([]*Client, 40)
	for i := range clients {
		clients[i] = &Client{timer: time.NewTimer(time.Hour)}
		clients[i].intake.events.limit = 32 << 20
		clients[i].keys = newKeyStripes("p", 8000, 0)
	}
	attrs, random := Object([]byte(`{"note":"`+strings.Repeat("x", 450)+`"}`)), rand.New(rand.NewPCG(1, 1))
	step := func(n int) {
		key := n/12 + random.IntN(80_000)
		clients[(key*7+random.IntN(4))%len(clients)].EmitAfter(Token{}, "parcel", strconv.Itoa(key), "scanned", attrs)
		if n%200 == 0 {
			c := clients[n/200%len(clients)]
			items, _ := c.intake.take()
			for it := items.pop(); it != nil; it = items.pop() {
				c.finish(it)
			}
		}
	}
	n := 0
	for ; n < 1_000_000; n++ {
		step(n)
	}
	for ; b.Loop(); n++ {
		step(n)
	}
}
