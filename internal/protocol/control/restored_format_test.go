package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestARestoreTakesTheNewestFormatOfItsNodes(t *testing.T) {
	t.Parallel()
	w := ruled(t, 1, 3)
	live := slices.Clone(w.nodes)
	for _, m := range live {
		m.SaveInFormat(cluster.SixthFormat)
		m.paused = true
	}
	w.run(time.Second)
	kill(live...)
	restored := []*machine{w.add(), w.add(), w.add()}
	w.tryOut(live, restored)
	if got := restored[0].View().Format; got != cluster.Format {
		t.Errorf("the restored cluster has format %d", got)
	}
}
