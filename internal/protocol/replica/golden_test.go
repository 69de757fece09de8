package replica

import (
	"testing"

	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, golden.Appends(Tombstone{}, &Header{}, &Entry{}))
}
