package agent_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// adopter starts a client that counts its looks at rings, and returns what tells it that it has reached a node.
func adopter(t *testing.T, dir string, looks *atomic.Int64) (greet func()) {
	signals := make(chan struct{})
	go agent.New(t.Context(), slog.Default()).Adopt([]string{dir + "/"}, "ours", func(*ring.Identity) ([]drain.Node, error) {
		looks.Add(1)
		return nil, errors.New("only counted")
	}, signals)
	return func() { signals <- struct{}{} }
}

func TestClientsOfADirectoryShareTheirSearches(t *testing.T) {
	const clients = 500
	dir := streamtest.Spool(t)
	defer write(dir, "shop", 1<<20, 1).Close(0)
	for i := range 2 * clients { // stand for the clients' own files
		must(0, os.WriteFile(fmt.Sprint(dir, "/", i), nil, 0o600))
	}
	var searches atomic.Int64
	for want := range int64(2) {
		adopter(t, dir, &searches)()
		eventually(t, "a search begins after the client has asked", func() bool { return searches.Load() == want+1 })
	}
	began := time.Now()
	for range clients {
		adopter(t, dir, &searches)()
		time.Sleep(100 * time.Microsecond)
	}
	time.Sleep(500 * time.Millisecond)
	// Several may win an interval at once.
	if n, most := searches.Load()-2, 20*int64(time.Since(began)/(250*time.Millisecond)); n < 1 || n > most {
		t.Errorf("%d clients made %d searches, want 1 to %d", clients, n, most)
	}
}

// The holder of a turn may end before it has searched, or never mean to.
func TestAClientSearchesThoughOthersHoldEveryTurn(t *testing.T) {
	t.Parallel()
	dir := streamtest.Spool(t)
	defer write(dir, "shop", 1<<20, 1).Close(0)
	peers := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", os.Geteuid(), "", "ours"))
	first := int64(binary.BigEndian.Uint16(peers[:]))<<40 + time.Now().UnixNano()/int64(250*time.Millisecond)
	for turn := range int64(200) {
		holder := must(os.Open(dir)) // one for each, or the locks would merge
		defer holder.Close()
		must(0, syscall.FcntlFlock(holder.Fd(), 37, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: first + turn, Len: 1}))
	}
	var searches atomic.Int64
	adopter(t, dir, &searches)()
	if time.Sleep(100 * time.Millisecond); searches.Load() > 0 {
		t.Fatal("the turns are not held")
	}
	eventually(t, "it searches", func() bool { return searches.Load() > 0 })
}
