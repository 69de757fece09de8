package access

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
)

func TestAFileWithTooManyClusterKeysCountsAsRefused(t *testing.T) {
	var keys []string
	for i := range 33 {
		keys = append(keys, fmt.Sprintf("the cluster's key %d", i))
	}
	path := file(t, strings.Join(keys[:32], "\n"))
	s := load(t, Config{ClusterKey: Source{File: path}})
	write(t, path, strings.Join(keys, "\n"))
	s.refresh(true, slog.New(slog.DiscardHandler))
	if s.Refused() != 1 || !slices.Equal(s.ClusterKeys(), keys[:32]) {
		t.Errorf("%d secrets count as refused, and %d keys are in use", s.Refused(), len(s.ClusterKeys()))
	}
}
