package control_test

import (
	"testing"

	"rove.example/rove/internal/verify/short"
)

func TestMain(m *testing.M) {
	short.Default("seeds", "8")
	m.Run()
}
