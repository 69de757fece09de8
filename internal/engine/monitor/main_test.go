package monitor

import (
	"testing"

	"rove.example/rove/internal/verify/short"
)

func TestMain(m *testing.M) {
	short.Default("seeds", "150")
	m.Run()
}
