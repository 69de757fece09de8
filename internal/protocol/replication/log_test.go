package replication

import "testing"

// The largest state takes nearly half a frame, so no message may have a second one.
func TestATailOfLargeStatesIsSentAnEntryAtATime(t *testing.T) {
	const entries, framing = 8, 32
	large := make([]byte, 1<<20)
	for name, c := range map[string]struct {
		entry   []byte
		rewrite func([]byte, uint64) []byte
	}{
		"as logged":  {entry: large},
		"made whole": {entry: []byte("a suffix"), rewrite: func(b []byte, _ uint64) []byte { return append(b, large...) }},
	} {
		t.Run(name, func(t *testing.T) {
			l := log{store: &store{}}
			for range entries {
				l.push(Ballot{1, 16}, c.entry)
			}
			for prev := range uint64(entries) {
				message, through := l.encode(nil, prev, l.end(), messageBytes, c.rewrite)
				if through != prev+1 || len(message) < len(large) || len(message) > len(large)+framing {
					t.Fatalf("the message after entry %d goes through %d, in %d bytes", prev, through, len(message))
				}
			}
		})
	}
}
