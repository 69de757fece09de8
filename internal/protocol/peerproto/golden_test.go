package peerproto

import (
	"testing"

	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, golden.Appends(
		Header{}, Stamp{}, &Acquire{}, &AskPieces{}, &BarrierReply{}, &Barrier{}, &Chunk{}, &Claim{}, &Commit{}, &Done{}, &Found{}, &Grant{},
		&Inquiry{}, &KeyChunk{}, &KeyCopied{}, &Lookup{}, &Moved{}, &Page{}, &Pieces{}, &Position{}, &Pull{}, &Question{}, &ReadNote{},
		&Read{}, &Redirect{}, &Reply{}, &States{}, &Strays{}, &Surveyed{}, &Survey{}, &Watching{},
	))
}
