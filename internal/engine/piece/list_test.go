package piece

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/engine/effort"
)

func TestAPieceIsRightOrElseWanted(t *testing.T) {
	const pieces = 200
	r := rand.New(rand.NewPCG(1, 1))
	right := func(number int) []byte { return bytes.Repeat(fmt.Append(nil, number), 1000) }
	cache, lacked := new(Cache), 0
	for range 100 {
		var l List
		var work effort.Meter
		l.Reset(nil, &work)
		l.Use(cache)
		for number := range pieces {
			l.Add(len(right(number)), Hash(right(number)))
		}
		cache.Put(r.IntN(pieces), []byte("of another history"))
		number := r.IntN(pieces)
		if got := l.Get(number); got == nil {
			if wanted := l.Wanted(); !work.Abandoned() || !l.Lacks() || wanted[0].Number != number {
				t.Fatalf("piece %d is lacking, and %v is wanted", number, wanted)
			}
			for _, id := range l.Wanted() {
				cache.Put(id.Number, right(id.Number))
			}
			lacked++
		} else if !bytes.Equal(got, right(number)) || work.Abandoned() {
			t.Fatalf("piece %d is %.20q", number, got)
		}
	}
	if lacked < 2 || lacked > 30 {
		t.Errorf("a piece was lacking %d times", lacked)
	}
}
