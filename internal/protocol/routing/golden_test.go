package routing

import (
	"testing"

	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, map[string]golden.Line{
		"record": golden.Encoding((*record).append), "ping": golden.Encoding(ping.append), "pong": golden.Encoding(pong.append),
	})
}
