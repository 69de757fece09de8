package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// StartLogical is StartBare with wal_level=logical, the given SQL, and the role "reader", which may only replicate.
func StartLogical(t testing.TB, schema string) *Server {
	t.Helper()
	s := StartBare(t)
	s.Exec("ALTER SYSTEM SET wal_level = logical")
	s.Stop()
	s.Restart()
	s.Exec("CREATE ROLE reader LOGIN REPLICATION;" + schema)
	return s
}

// ReaderEnv puts a URL in the environment, for the role "reader", and returns the variable's name. No other server has that.
func (s *Server) ReaderEnv(url string) string {
	name := fmt.Sprint("DATABASE_", s.port)
	s.check(os.Setenv(name, strings.Replace(url, "//rove@", "//reader@", 1)))
	return name
}

// Snapshot copies the disk, with its slots, while the server is stopped. The result puts that copy back.
func (s *Server) Snapshot() (restore func()) {
	data, kept := filepath.Join(s.dir, "data"), filepath.Join(s.dir, "snapshot")
	s.Stop()
	s.check(exec.Command("cp", "-a", data, kept).Run())
	s.Restart()
	return func() {
		s.Crash()
		s.check(os.RemoveAll(data))
		s.check(os.Rename(kept, data))
		s.Restart()
	}
}

// NewTimeline restarts the server as a standby and promotes it. That is a failover which loses nothing and keeps the slots.
func (s *Server) NewTimeline() {
	s.Stop()
	s.check(os.WriteFile(filepath.Join(s.dir, "data", "standby.signal"), nil, 0o644))
	s.Restart()
	s.Exec("SELECT pg_promote()")
}

// SlotReplica starts a replica that keeps a copy of the failover slots, and that those wait for. It needs PostgreSQL 17.
func (s *Server) SlotReplica() *Server {
	s.t.Helper()
	if s.Count("pg_settings WHERE name = 'sync_replication_slots'") == 0 {
		s.t.Skip("this PostgreSQL has no failover slots: name a newer one in ROVE_POSTGRES_BIN")
	}
	replica := start(s.t, "pg_basebackup", "--dbname", s.URL, "--write-recovery-conf", "--checkpoint=fast", "--no-sync", "--create-slot", "--slot=replica")
	replica.Exec("ALTER SYSTEM SET hot_standby_feedback = on")
	replica.Restart()
	s.Exec("ALTER SYSTEM SET synchronized_standby_slots = 'replica'")
	s.Exec("SELECT pg_reload_conf()")
	return replica
}
