package pgtest

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"rove.example/rove/internal/tools/local"
)

// Pooler is a PgBouncer that gives each transaction the session that has been idle longest.
type Pooler struct {
	URL string
	DB  *sql.DB

	home             *Server
	port             int
	config, settings string
	process          *exec.Cmd
}

// Pooler starts one that leads to the server, with more lines of settings. It skips the test if PgBouncer is not installed.
func (s *Server) Pooler(settings string) *Pooler {
	s.t.Helper()
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			s.t.Skip("PgBouncer is not installed")
		}
	}
	p := &Pooler{home: s, port: local.Port(s.t), settings: settings}
	p.config = filepath.Join(s.dir, fmt.Sprint("pooler", p.port, ".ini"))
	p.URL = fmt.Sprintf("postgres://rove@127.0.0.1:%d/postgres?sslmode=disable&default_query_exec_mode=exec", p.port)
	p.DB, err = sql.Open("pgx", p.URL)
	s.check(err)
	p.configure(s)
	p.process = exec.Command(program, p.config)
	p.process.Dir, p.process.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner}
	endWithTest(p.process.SysProcAttr)
	s.check(p.process.Start())
	s.t.Cleanup(func() {
		_ = p.process.Process.Kill()
		_ = p.process.Wait()
		_ = p.DB.Close()
	})
	p.await(s)
	return p
}

// PointAt moves the pooler to another server, and keeps its clients' connections.
func (p *Pooler) PointAt(target *Server) {
	p.configure(target)
	p.home.check(p.process.Process.Signal(syscall.SIGHUP))
	p.await(target)
}

func (p *Pooler) configure(target *Server) {
	p.home.check(os.WriteFile(p.config, fmt.Appendf(nil, `[databases]
postgres = host=127.0.0.1 port=%d user=rove
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
%s
`, target.port, p.port, p.settings), 0o644))
}

func (p *Pooler) await(target *Server) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		var port int
		err := p.DB.QueryRow("SELECT inet_server_port()").Scan(&port)
		if port == target.port {
			return
		}
		if time.Now().After(deadline) {
			p.home.t.Fatalf("the pooler leads to port %d: %v", port, err)
		}
	}
}
