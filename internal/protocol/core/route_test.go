package core

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/storage/store"
)

func TestUnknownMessagesAreRefusedAndCounted(t *testing.T) {
	c := newTrio(t)
	from, to := c.nodes[0].Peek(), c.nodes[1].Enter()
	kinds := []peerproto.Kind{0, 31, 200, replica.RecordTag}
	for _, kind := range kinds {
		from.env.Out.Send(to.env.Self(), []byte{kind, 0, 0})
		from.send = func(_ string, frame []byte) {
			if err := to.Receive(frame); err == nil || !strings.Contains(err.Error(), "unknown kind") {
				t.Errorf("kind %d gives %v", kind, err)
			}
		}
		from.Flush(func() {})
	}
	if got := to.Stats().BadMessages; got != uint64(len(kinds)) {
		t.Errorf("%d of %d were counted", got, len(kinds))
	}
}

func TestAnUnknownWALRecordStopsTheStart(t *testing.T) {
	tables, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer tables.Close()
	for _, record := range [][]byte{{31, 0, 0}, {200}, {200, 0xff, 0xff, 0x7f}, {peerproto.KindGrant, 0, 0}} {
		_, err := New(Config{
			Name: "a", Addr: "a:1", Seeds: []string{"a:1"}, Disk: tables, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
			Replay: func(apply func([]byte) error) error { return apply(record) },
		}, 0)
		if err == nil || !strings.Contains(err.Error(), "unknown kind") {
			t.Errorf("the record % x gives %v", record, err)
		}
	}
}
