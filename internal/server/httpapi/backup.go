package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

// backupPath begins the calls of `rove backup`. Their answers have the cluster's secrets.
const backupPath = "/v1/backup/"

const binaryType = "application/octet-stream"

func (s *Server) getBackupView(w http.ResponseWriter, r *http.Request) {
	view, err := s.backend.BackUpView(r.Context())
	if err == nil && s.backend.Standing().View.CommonFormat() < cluster.SixthFormat {
		err = refusal(schema.BadRequest, "some nodes run a release that can't be backed up while it runs: upgrade them first")
	}
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	setType(w, binaryType)
	_, _ = (&backupWriter{w: w, patience: s.readerTimeout}).Write(view) // the caller may have gone
}

// getBackupShard breaks the connection if the copy fails half-way, so that nobody takes it for whole.
func (s *Server) getBackupShard(w http.ResponseWriter, r *http.Request) {
	standing := s.backend.Standing()
	if standing.View == nil {
		s.refuse(w, r, notReady(standing))
		return
	}
	shard, err := strconv.Atoi(r.PathValue("shard"))
	if shards := len(standing.View.Shards); err != nil || shard < 0 || shard >= shards {
		s.refuse(w, r, refusal(schema.NotFound, "the shards are numbered from 0 to %d", shards-1))
		return
	}
	setType(w, binaryType)
	out := &backupWriter{w: w, patience: s.readerTimeout}
	if err := s.backend.BackUpShard(r.Context(), shard, out); err != nil && out.began {
		panic(http.ErrAbortHandler)
	} else if err != nil {
		s.refuse(w, r, err)
	}
}

// backupWriter waits only so long for a caller that has stopped reading.
type backupWriter struct {
	w        http.ResponseWriter
	patience time.Duration
	began    bool
}

func (b *backupWriter) Write(p []byte) (int, error) {
	b.began = true
	_ = http.NewResponseController(b.w).SetWriteDeadline(time.Now().Add(b.patience)) // not every ResponseWriter has deadlines
	return b.w.Write(p)
}
