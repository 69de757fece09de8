package client

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

// BenchmarkColdKeys times the life of an event, but for its sending, in 40
// clients that share 80,000 live keys, so that few states are in a cache.
func BenchmarkColdKeys(b *testing.B) {
	clients := make([]*Client, 40)
	for i := range clients {
		clients[i] = withoutSender(8000)
	}
	attrs, random := Object([]byte(`{"note":"`+strings.Repeat("x", 450)+`"}`)), rand.New(rand.NewPCG(1, 1))
	step := func(n int) {
		key := n/12 + random.IntN(80_000)
		clients[(key*7+random.IntN(4))%len(clients)].EmitAfter(Token{}, "parcel", strconv.Itoa(key), "scanned", attrs)
		if n%200 == 0 {
			answerAll(clients[n/200%len(clients)])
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
