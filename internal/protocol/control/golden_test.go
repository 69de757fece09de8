package control

import (
	"testing"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/protocol/control/state"
	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, map[string]golden.Line{
		"delta": bodyLine[state.Delta](),
		"ping":  bodyLine[ping](), "status": bodyLine[status](), "referral": bodyLine[referral](), "blankFounder": bodyLine[blankFounder](),
		"changeList": bodyLine[changeList](), "raftMessage": bodyLine[raftMessage](), "abdication": bodyLine[abdication](), "diskQuestion": bodyLine[diskQuestion](),
		"diskAnswer": bodyLine[diskAnswer](), "beat": bodyLine[beatMessage](), "reportList": bodyLine[reportList](), "request": bodyLine[request](),
		"answer": bodyLine[answer](),
	})
}

func bodyLine[T any]() golden.Line {
	return golden.Encoding(func(body *T) []byte { return protostruct.Append(nil, body) })
}
