package node

import (
	"testing"

	"rove.example/rove/internal/storage/store"
)

func TestFounderFindsItselfAmongTheSeedsByAnotherName(t *testing.T) {
	for _, c := range []struct{ listen, advertise, want string }{
		{"127.0.0.1:7002", "", "localhost:7002"},
		{"localhost:7001", "", "127.0.0.1:7001"},
		{"127.0.0.2:7001", "", "127.0.0.2:7001"},
		{"127.0.0.1:7004", "", "127.0.0.1:7004"},
		{"127.0.0.1:7002", "127.0.0.1:9000", "127.0.0.1:9000"},
	} {
		cfg := Config{Listen: c.listen, Advertise: c.advertise, Seeds: []string{"127.0.0.1:7001", "localhost:7002", "localhost:7003"}}
		if cfg.fillDefaults(); cfg.Advertise != c.want {
			t.Errorf("%+v: advertises %s", c, cfg.Advertise)
		}
	}
}

func TestNothingLeavesOnceTheDiskHasFailed(t *testing.T) {
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	n := &node{store: disk} // with no transport, a frame that is sent panics
	s := &subscription{node: n}
	if !s.Offer(0, 1, nil) {
		t.Fatal("a sound node offers nothing")
	}
	disk.Journal([]byte("before Replay, this fails the store"))
	n.send("127.0.0.1:1", []byte("frame"))
	if s.Offer(0, 2, nil) || len(s.unread.pages) != 1 {
		t.Error("the cursor moved past verdicts that may have been unreadable")
	}
}
