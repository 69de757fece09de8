package control_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control"
)

func TestRulesGetVersionsAndConfirmSeesThem(t *testing.T) {
	w := running(t, 1, 8, 16)
	w.loss, w.duplicate, w.delay = 0.05, 0.3, 20*ms
	for i := range 40 {
		writer, reader := w.nodes[i%8], w.nodes[w.rand.IntN(8)]
		w.cut[[2]*machine{w.leader(), reader}] = reader != writer
		w.after(100*ms, func() { clear(w.cut) })
		version, err := w.putRules(writer, fmt.Sprint("text ", i/2%3))
		if err != nil || version != uint64(i/2+1) {
			t.Fatalf("put %d made version %d: %v", i, version, err)
		}
		if err := w.await(reader.Confirm); err != nil || len(reader.View().Rules) != i/2+1 {
			t.Fatalf("after put %d, a confirmed view has %d versions: %v", i, len(reader.View().Rules), err)
		}
	}
}

func TestACutOffLeaderConfirmsAndStoresNothing(t *testing.T) {
	w := running(t, 2, 5, 16)
	leader := w.leader()
	w.isolate(leader, true, true)
	var putErr error
	leader.PutRules("lost", func(_ uint64, err error) { putErr = err })
	if err := w.await(leader.Confirm); !errors.Is(err, request.ErrUnavailable) || !errors.Is(putErr, request.ErrUnavailable) {
		t.Fatalf("confirm: %v; put: %v", err, putErr)
	}
}

func TestClusterTimeAgrees(t *testing.T) {
	w := running(t, 4, 5, 16)
	w.run(time.Minute)
	start(w.leader(), w.add())
	w.settle()
	first := w.nodes[0].Now(w.nodes[0].time())
	for _, m := range w.nodes {
		if now := m.Now(m.time()); (now-first).Abs() > 2*ms || now < time.Minute {
			t.Errorf("%s is at %v, and n1 at %v", m.name, now, first)
		}
	}
}

func TestADamagedOrMisplacedDiskIsRefused(t *testing.T) {
	m := running(t, 5, 3, 16).nodes[0]
	flipped := slices.Clone(m.disk)
	flipped[len(flipped)/2] ^= 1
	for _, test := range []struct {
		name  string
		saved []byte
		want  string
	}{
		{"n1", flipped, "damaged"},
		{"n1", m.disk[:len(m.disk)-9], "damaged"},
		{"n1", control.SavedInFormat(cluster.Format + 1), fmt.Sprint("format ", cluster.Format+1)},
		{"n2", m.disk, `belongs to node "n1"`},
	} {
		cfg := control.Config{Name: test.name, Addr: m.addr, Seeds: m.w.seeds, Rand: rand.New(rand.NewPCG(1, 1))}
		if _, err := control.New(cfg, m, test.saved, 0); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

// TestDamagedMessagesCrashNothing damages real messages. Most get a right checksum again, so that they reach the decoders.
func TestDamagedMessagesCrashNothing(t *testing.T) {
	for seed := range *seeds / 4 {
		w := newWorld(t, seed, 6, 8)
		var recorded [][]byte
		w.tap, w.lenient = func(msg []byte) { recorded = append(recorded, msg) }, true
		start(w.nodes...)
		w.settle()
		start(w.nodes[:2]...)
		if _, err := w.putRules(w.nodes[5], "text"); err != nil {
			t.Fatal(err)
		}
		w.settle()
		w.tap = nil
		for i := range 10000 {
			m, whole := w.nodes[i%len(w.nodes)], recorded[w.rand.IntN(len(recorded))]
			msg := slices.Clone(whole[:len(whole)-4-w.rand.IntN(2)*w.rand.IntN(len(whole)-4)])
			msg[w.rand.IntN(len(msg))] ^= byte(1 + w.rand.IntN(255))
			if m.Receive(m.time(), msg) == nil {
				t.Fatalf("a message without a checksum was taken: %x", msg)
			}
			_ = m.Receive(m.time(), codec.Fixed32(msg, uint32(xxhash.Sum64(msg))))
			w.now += ms
			m.Tick(m.time())
			_ = m.Why() + fmt.Sprint(m.Left())
		}
	}
}
