package node

import (
	"errors"
	"io"
	"math"
	"net"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/query"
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

func TestTheLongestTimeoutsLeaveRoomForAClusterTime(t *testing.T) {
	cfg := Config{PendingTimeout: math.MaxInt64, Retain: math.MaxInt64, RetainIdle: math.MaxInt64}
	cfg.fillDefaults()
	for _, timeout := range []time.Duration{cfg.PendingTimeout, cfg.Retain, cfg.RetainIdle} {
		if timeout != cluster.MaxTimeout {
			t.Errorf("a timeout is %v", timeout)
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
	s := &subscription{node: n, feed: &query.Feed{}}
	if !s.Offer(0, query.Place{After: 1}, nil) {
		t.Fatal("a sound node offers nothing")
	}
	disk.AppendWAL([]byte("before Replay, this fails the store"))
	n.send("127.0.0.1:1", []byte("frame"))
	if s.Offer(0, query.Place{After: 2}, nil) || len(s.unread.pages) != 1 {
		t.Error("the cursor moved past verdicts that may have been unreadable")
	}
	s.End(io.EOF)
	if !errors.Is(s.end, request.ErrUnavailable) {
		t.Errorf("a listing ended with %v", s.end)
	}
}

func TestOwnNameThatMeansLoopbackIsRefusedAmongRemoteSeeds(t *testing.T) {
	hosts := map[string]net.IP{"here": net.IPv4(127, 0, 1, 1), "there": net.IPv4(192, 0, 2, 1)}
	lookup := func(host string) ([]net.IP, error) { return []net.IP{hosts[host]}, nil }
	for seed, refused := range map[string]bool{"here:7002": false, "there:7001": true} {
		cfg := Config{Listen: "here:7001", Advertise: "here:7001", Seeds: []string{"here:7001", seed}}
		if err := cfg.checkReachable(&net.TCPAddr{IP: hosts["here"], Port: 7001}, lookup); (err != nil) != refused {
			t.Errorf("with the seed %s: %v", seed, err)
		}
	}
}
