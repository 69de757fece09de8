package control

import (
	"cmp"
	"testing"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
)

// A recover drafts from the newest disk, while the view of the node that runs it may be empty.
func TestTheViewRemembersWhetherFormat2HasRun(t *testing.T) {
	for format, want := range map[uint64]bool{0: false, 1: false, 2: true, cluster.Format: false} {
		v := cluster.View{Settings: cluster.Settings{Format: format}}
		for change := range 3 {
			if got := v.RanFormat2 || v.Format == 2; got != want {
				t.Errorf("from format %d, after %d changes: got %v", format, change, got)
			}
			updateSettings(&cluster.View{}, &v)
			stored, err := protostruct.Read[cluster.Settings](protostruct.Append(nil, &v.Settings))
			if err != nil || stored.Format != max(cmp.Or(format, cluster.Format), cluster.OldestFormat) {
				t.Fatalf("got format %d, %v", stored.Format, err)
			}
			v.Settings = stored
		}
	}
}
