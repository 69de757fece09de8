// Package pgtest runs a PostgreSQL server with rove's outbox, and its relays, for tests.
package pgtest

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the driver named "pgx"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/tools/outbox"
)

// Server is a PostgreSQL server that ends with the test.
type Server struct {
	URL string
	// RelayEnv has further variables for the relays that start afterwards.
	RelayEnv []string
	DB       *sql.DB

	t             testing.TB
	programs, dir string
	port          int
	owner         *syscall.Credential // nil unless the test runs as root, which PostgreSQL refuses
	process       *exec.Cmd
}

// Start makes a database with the outbox and the given SQL. It skips the test if PostgreSQL is not installed.
func Start(t testing.TB, schema string) *Server {
	t.Helper()
	s := StartBare(t)
	s.Exec(outbox.Schema + schema)
	return s
}

// StartFollowed is Start where the operator says that events with no seal or token lack no edge, so that they are sure.
func StartFollowed(t testing.TB, schema string) *Server {
	t.Helper()
	s := StartBare(t).Followed()
	s.Exec(outbox.Schema + schema)
	return s
}

// Followed says that for all later statements.
func (s *Server) Followed() *Server {
	s.t.Helper()
	s.Exec("ALTER ROLE rove SET rove.followed = on")
	s.awaitAnswer() // which closes the sessions that lack it
	return s
}

// StartBare is Start with no outbox.
func StartBare(t testing.TB) *Server {
	t.Helper()
	return start(t, "initdb", "--username=rove", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync")
}

// start runs a server on the directory that a program makes.
func start(t testing.TB, program string, args ...string) *Server {
	t.Helper()
	s := &Server{t: t, programs: findPrograms(t)}
	var err error
	s.dir, err = os.MkdirTemp("", "rove-postgres") // another user can't reach t.TempDir
	s.check(err)
	t.Cleanup(func() { _ = os.RemoveAll(s.dir) })
	if os.Geteuid() == 0 {
		s.giveTo("nobody")
	}
	out, err := s.command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", program, err, out)
	}
	s.port = local.Port(t)
	s.URL = fmt.Sprintf("postgres://rove@127.0.0.1:%d/postgres?sslmode=disable", s.port)
	s.DB, err = sql.Open("pgx", s.URL)
	s.check(err)
	s.DB.SetMaxIdleConns(32)
	t.Cleanup(func() {
		s.Crash()
		_ = s.DB.Close()
	})
	s.Restart()
	return s
}

// findPrograms lets ROVE_POSTGRES_BIN name the directory of another release's.
func findPrograms(t testing.TB) string {
	if dir := os.Getenv("ROVE_POSTGRES_BIN"); dir != "" {
		return dir
	}
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return filepath.Dir(debian[len(debian)-1])
	}
	path, err := exec.LookPath("initdb")
	if err != nil {
		t.Skip("PostgreSQL is not installed")
	}
	return filepath.Dir(path)
}

func (s *Server) giveTo(name string) {
	account, err := user.Lookup(name)
	s.check(err)
	uid, err := strconv.Atoi(account.Uid)
	s.check(err)
	gid, err := strconv.Atoi(account.Gid)
	s.check(err)
	s.check(os.Chown(s.dir, uid, gid))
	s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), append([]string{"-D", filepath.Join(s.dir, "data")}, args...)...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner}
	endWithTest(cmd.SysProcAttr)
	return cmd
}

// Crash stops the server with no checkpoint, so that it must recover from its log.
func (s *Server) Crash() { s.end(syscall.SIGQUIT) }

// Stop shuts the server down cleanly.
func (s *Server) Stop() { s.end(syscall.SIGINT) }

func (s *Server) end(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Process.Signal(signal)
		_ = s.process.Wait()
		s.process = nil
	}
}

// Restart crashes the server if it is running, starts it, and waits until it answers.
func (s *Server) Restart() {
	s.t.Helper()
	s.Crash()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	s.check(err)
	defer log.Close()
	cmd := s.command("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(s.port), "-k", "",
		"--deadlock_timeout=50ms", "--dynamic_shared_memory_type=mmap", "--max_prepared_transactions=2",
		"--fsync=off") // only processes crash here, and a recovery would sync a thousand files
	cmd.Stderr = log
	s.check(cmd.Start())
	s.process = cmd
	s.awaitAnswer()
}

// CrashBackend kills the process of one of the server's sessions, and waits until the server has recovered by itself.
func (s *Server) CrashBackend(pid int) {
	s.t.Helper()
	watcher, err := s.DB.Conn(s.t.Context())
	s.check(err)
	defer watcher.Close()
	s.check(syscall.Kill(pid, syscall.SIGKILL))
	_, _ = watcher.ExecContext(s.t.Context(), "SELECT pg_sleep(60)") // the server ends every session
	s.awaitAnswer()
}

func (s *Server) awaitAnswer() {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); s.DB.Ping() != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			text, _ := os.ReadFile(filepath.Join(s.dir, "log"))
			s.t.Fatalf("PostgreSQL does not answer:\n%s", text)
		}
	}
	s.DB.SetMaxIdleConns(0) // those of the last process
	s.DB.SetMaxIdleConns(32)
}

// Exec runs SQL that must succeed.
func (s *Server) Exec(query string, args ...any) {
	s.t.Helper()
	_, err := s.DB.Exec(query, args...)
	s.check(err)
}

// Count returns the number of rows in what follows FROM.
func (s *Server) Count(from string) (count int) {
	s.t.Helper()
	s.check(s.DB.QueryRow("SELECT count(*) FROM " + from).Scan(&count))
	return count
}

// Await waits until Count gives the wanted number.
func (s *Server) Await(from string, want int) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); s.Count(from) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("%s has %d rows, want %d", from, s.Count(from), want)
		}
	}
}

// Relay runs `rove outbox relay` until the test ends.
func (s *Server) Relay(nodes ...string) *os.Process {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), local.Build(s.t), "outbox", "relay", "--url", strings.Join(nodes, ","))
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append([]string{"ROVE_OUTBOX_DATABASE=" + s.URL}, s.RelayEnv...), s.t.Output(), &syscall.SysProcAttr{}
	endWithTest(cmd.SysProcAttr)
	s.check(cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd.Process
}

func (s *Server) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
