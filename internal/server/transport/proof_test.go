package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
)

// shakeHands has two nodes with one key meet through a proxy, which gives the two sides to carry once their preambles are through.
func shakeHands(t *testing.T, key string, carry func(dialler, acceptor net.Conn)) error {
	from, to := start(t, Config{Keys: keys(key)}), start(t, Config{Keys: keys(key)})
	opened := func(conn net.Conn, err error) net.Conn {
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	conn, dialler, acceptor := opened(net.Dial("tcp", proxy.Addr().String())), opened(proxy.Accept()), opened(net.Dial("tcp", to.Addr()))
	var wg sync.WaitGroup
	defer wg.Wait()
	defer dialler.Close()
	defer acceptor.Close()
	wg.Go(func() {
		_, first := exchangePreambles(dialler, formatsOf(version), true)
		if _, second := exchangePreambles(acceptor, formatsOf(version), true); first == nil && second == nil {
			carry(dialler, acceptor)
		}
	})
	_, err = from.handshake(conn, to.Addr())
	return err
}

// splice copies both ways until one ends, and returns what passed.
func splice(a, b net.Conn) []byte {
	var there, back bytes.Buffer
	var wg sync.WaitGroup
	wg.Go(func() {
		_, _ = io.Copy(io.MultiWriter(&there, b), a)
		_ = b.Close()
	})
	_, _ = io.Copy(io.MultiWriter(&back, a), b)
	_ = a.Close()
	wg.Wait()
	return append(there.Bytes(), back.Bytes()...)
}

// openUp ends TLS on both sides with a certificate of its own.
func openUp(t *testing.T) func(dialler, acceptor net.Conn) (fromDialler, toAcceptor *tls.Conn) {
	certificate := strangersCertificate(t)
	return func(dialler, acceptor net.Conn) (*tls.Conn, *tls.Conn) {
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
		return tls.Server(dialler, config), tls.Client(acceptor, config)
	}
}

func strangersCertificate(t *testing.T) tls.Certificate {
	server := httptest.NewTLSServer(nil)
	t.Cleanup(server.Close)
	return server.TLS.Certificates[0]
}

// Whatever a key alone decides shows in each of its handshakes, and a guess could be compared with it.
func TestAHandshakeShowsNothingThatTheKeyDecides(t *testing.T) {
	open := openUp(t)
	for name, see := range map[string]func(dialler, acceptor net.Conn) []byte{
		"on the wire": splice,
		"inside TLS": func(dialler, acceptor net.Conn) []byte {
			fromDialler, toAcceptor := open(dialler, acceptor)
			if err := toAcceptor.Handshake(); err != nil {
				t.Error(err)
				return nil
			}
			return append(splice(fromDialler, toAcceptor), toAcceptor.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)...)
		},
	} {
		record := func(key string) (seen []byte) {
			_ = shakeHands(t, key, func(a, b net.Conn) { seen = see(a, b) }) // it fails where TLS is opened
			return seen
		}
		first, second, other := record(testKey), record(testKey), record("another key of that length")
		const run = 24 // longer than TLS's constant fields happen to go on by chance
		for i := range len(first) - run + 1 {
			if part := first[i : i+run]; bytes.Contains(second, part) && !bytes.Contains(other, part[:run/2]) && !bytes.Contains(other, part[run/2:]) {
				t.Errorf("%s, the key shows as %q", name, part)
				break
			}
		}
	}
}

func TestOnlyTheEndsThemselvesCanProveTheKey(t *testing.T) {
	open := openUp(t)
	for name, c := range map[string]struct {
		carry func(dialler, acceptor net.Conn)
		want  error
	}{
		"a plain proxy":         {func(a, b net.Conn) { splice(a, b) }, nil},
		"a proxy that ends TLS": {func(a, b net.Conn) { splice(open(a, b)) }, errWrongKey},
		"an echo": {func(a, b net.Conn) {
			echo, _ := open(a, b)
			_, _ = io.Copy(echo, echo)
		}, errWrongKey},
	} {
		if err := shakeHands(t, testKey, c.carry); !errors.Is(err, c.want) {
			t.Errorf("through %s, got %v, want %v", name, err, c.want)
		}
	}
}
