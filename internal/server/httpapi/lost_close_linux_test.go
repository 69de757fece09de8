package httpapi

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// deafWhile has a socket lose all packets that come while a function runs, as a paused machine does.
func deafWhile(h *harness, socket net.Conn, do func()) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	h.must(err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	h.must(raw.Control(func(fd uintptr) {
		h.must(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		do()
		h.must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
}

func TestAChangeIsNotMadeIfItsCallersCloseWasLost(t *testing.T) {
	t.Parallel()
	for _, request := range []string{
		rawCall("PUT", "/v1/rules", testRules+"# changed\n"), rawCall("POST", "/v1/rules/withdraw?entity=parcel&rule=order", ""),
		rawCall("POST", "/v1/cluster/recover", ""), rawCall("POST", "/v1/cluster/restored", ""), rawCall("POST", "/v1/cluster/stop-marking", ""),
		rawCall("POST", "/v1/rules/confirm", ""), rawCall("POST", "/v1/cluster/finalize", ""), rawCall("POST", removePath+"?node=n1", ""),
		rawCall("POST", connectorsPath, `{"name":"orders","log":"orders/0","ordered":true}`),
	} {
		log, frozen, resume, served := newWarnings(), make(chan net.Conn), make(chan struct{}), make(chan struct{})
		h := startWith(t, Options{Log: slog.New(log)}, func(s *httptest.Server) {
			server := s.Config.Handler.(*Server)
			s.Config.ConnContext = server.withConnection
			s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer close(served)
				frozen <- connectionOf(r).socket
				<-resume
				server.ServeHTTP(w, r)
			})
			s.Start()
		})
		c := &caller{}
		c.connect(h)
		c.write(request)
		deafWhile(h, <-frozen, func() { h.must(c.conn.Close()) })
		close(resume)
		<-served
		h.locked(func() {
			if h.recovered || len(h.Standing().View.Rules) > 1 || !log.has("a change was not made, since its caller had gone") {
				t.Errorf("%.40q was carried out", request)
			}
		})
	}
}
