package pgtest

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// Replica starts an asynchronous replica that has every commit so far, and then stops getting them.
func (s *Server) Replica() *Server {
	s.t.Helper()
	replica := start(s.t, "pg_basebackup", "--dbname", s.URL, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	replica.Exec("ALTER SYSTEM SET primary_conninfo = ''")
	replica.Restart()
	return replica
}

// Clone starts a copy of the disk as a primary of its own.
func (s *Server) Clone() *Server {
	s.t.Helper()
	return start(s.t, "pg_basebackup", "--dbname", s.URL, "--checkpoint=fast", "--no-sync")
}

// TakeOver crashes the primary, and promotes this replica.
func (s *Server) TakeOver(primary *Server) {
	s.t.Helper()
	primary.Crash()
	s.Exec("SELECT pg_promote()")
}

// Or returns a URL that leads to whichever of two servers is the primary.
func (s *Server) Or(other *Server) string {
	return fmt.Sprintf("postgres://rove@127.0.0.1:%d,127.0.0.1:%d/postgres?sslmode=disable&target_session_attrs=read-write", s.port, other.port)
}

// Run runs one of PostgreSQL's client programs, such as pg_dump, on this server.
func (s *Server) Run(program string, args ...string) {
	s.t.Helper()
	if out, err := exec.Command(filepath.Join(s.programs, program), append(args, "--dbname", s.URL)...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v: %s", program, err, out)
	}
}

// Version returns the server's major version.
func (s *Server) Version() (major int) {
	s.t.Helper()
	s.check(s.DB.QueryRow("SELECT current_setting('server_version_num')::int / 10000").Scan(&major))
	return major
}

// Set changes a setting of the running server, and waits until that has taken it.
func (s *Server) Set(name, value string) {
	s.t.Helper()
	s.Exec(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	s.Exec("SELECT pg_reload_conf()")
	s.Await(fmt.Sprintf("(SELECT) one WHERE current_setting('%s') = '%s'", name, value), 1)
}
