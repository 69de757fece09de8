package transport

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	quietPeriod = 30 * time.Second
	// quietPeers is how many peers one message may name in a period.
	quietPeers = 16
)

// quietLog writes each message once in a period for each peer, and for a few peers only.
type quietLog struct {
	log *slog.Logger

	mu    sync.Mutex
	since time.Time
	named map[string]map[string]bool // message, then peer
}

func newQuietLog(log *slog.Logger) *quietLog { return &quietLog{log: log} }

func (q *quietLog) info(message, peer string, err error) { q.write(slog.LevelInfo, message, peer, err) }
func (q *quietLog) warn(message, peer string, err error) { q.write(slog.LevelWarn, message, peer, err) }

func (q *quietLog) write(level slog.Level, message, peer string, err error) {
	if q.due(message, peer) {
		q.log.Log(context.Background(), level, message, "peer", peer, "cause", err.Error())
	}
}

func (q *quietLog) due(message, peer string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.since) > quietPeriod {
		q.since, q.named = time.Now(), map[string]map[string]bool{}
	}
	if q.named[message] == nil {
		q.named[message] = map[string]bool{}
	}
	peers := q.named[message]
	if peers[peer] || len(peers) == quietPeers {
		return false
	}
	peers[peer] = true
	return true
}
