package replica

import (
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// A new home finds the monitors that are owed something through the index, so it must never understate one.
// This disk's last record of a reborn monitor may be one that had ended.
func TestEveryWholeStateThatHasNotEndedIsNoted(t *testing.T) {
	for _, flags := range []peerproto.Flags{0, peerproto.Reborn, peerproto.Reborn | peerproto.Marked} {
		var r Replica
		r.noteWrite(&Entry{Key: "k"}, &Header{Flags: flags})
		in := codec.NewReader(r.index.open)
		if got, want := readNote(&in), (note{"k", Unfinished, true}); got != want {
			t.Errorf("with the flags %b, the note is %+v", flags, got)
		}
	}
}
