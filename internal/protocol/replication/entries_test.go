package replication

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEntriesAreAListThatKeepsLittleRoom(t *testing.T) {
	const room = 1 << 10
	rapid.Check(t, func(t *rapid.T) {
		var e entries
		var want [][]byte
		draw := func(t *rapid.T) []byte {
			return bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.SampledFrom([]int{0, 1, 126, 127, 200, 20_000}).Draw(t, "size"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				want = append(want, draw(t))
				e.push(want[len(want)-1])
			},
			"truncate": func(t *rapid.T) {
				want = want[:rapid.IntRange(0, len(want)).Draw(t, "kept")]
				e.truncate(len(want))
			},
			"replace": func(t *rapid.T) {
				if len(want) > 0 {
					i := rapid.IntRange(0, len(want)-1).Draw(t, "position")
					want[i] = draw(t)
					e.replace(i, want[i])
				}
			},
			"drop": func(t *rapid.T) {
				n := rapid.IntRange(0, len(want)).Draw(t, "dropped")
				want = want[n:]
				if e.drop(n, room); len(want) == 0 && cap(e.bytes)+8*cap(e.ends) > room {
					t.Fatalf("an empty list keeps %d bytes and %d ends", cap(e.bytes), cap(e.ends))
				}
			},
			"": func(t *rapid.T) {
				var got [][]byte
				var framed []byte
				for i := range e.len() {
					got, framed = append(got, e.at(i)), appendEntry(framed, e.at(i))
				}
				if !slices.EqualFunc(got, want, bytes.Equal) || !bytes.Equal(framed, e.framed(0, e.len())) {
					t.Fatalf("it has %d entries that differ from the %d given", len(got), len(want))
				}
			},
		})
	})
}
