package watermark

import (
	"testing"

	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, map[string]golden.Line{"word": golden.Encoding((*Word).append)})
}
