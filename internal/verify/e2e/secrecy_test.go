package e2e

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

// tap is a proxy in front of each node's peer port, which records both directions of every connection.
type tap struct {
	user    *user
	mu      sync.Mutex
	streams []*bytes.Buffer
}

func (t *tap) prepare(n *local.Node) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	t.user.Cleanup(func() { listener.Close() })
	n.Advertise = listener.Addr().String()
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			if node, err := net.Dial("tcp", n.PeerAddr); err != nil {
				caller.Close()
			} else {
				go t.copy(node, caller)
				go t.copy(caller, node)
			}
		}
	}()
	return nil
}

type recorder struct {
	tap    *tap
	stream *bytes.Buffer
}

func (r recorder) Write(b []byte) (int, error) {
	r.tap.mu.Lock()
	defer r.tap.mu.Unlock()
	return r.stream.Write(b)
}

func (t *tap) copy(to, from net.Conn) {
	defer to.Close()
	r := recorder{t, new(bytes.Buffer)}
	t.mu.Lock()
	t.streams = append(t.streams, r.stream)
	t.mu.Unlock()
	_, _ = io.Copy(to, io.TeeReader(from, r)) // it ends with either node
}

func (t *tap) saw(text string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, stream := range t.streams {
		if bytes.Contains(stream.Bytes(), []byte(text)) {
			return true
		}
	}
	return false
}

// spread sends each of a parcel's events to another node, in every rotation, so monitors hop with unready events in them.
func (u *user) spread(c *local.Cluster, parcels int) {
	for step := range 3 {
		var lines strings.Builder
		for i := range parcels {
			lines.WriteString(history(fmt.Sprint("tracked-", i), 5+i%2*10)[(step+i)%3])
		}
		u.run(0, lines.String(), "emit", "--url", c.Nodes[step].URL)
	}
	verdicts := u.run(0, "", "verdicts")
	if strings.Count(verdicts, `"violated"`) != parcels/2 || strings.Count(verdicts, `"satisfied"`) != parcels/2 {
		u.Fatalf("verdicts: %.1000s", verdicts)
	}
	u.contains(u.run(0, "", "status", "parcel", "tracked-1"), `"hops":2`)
}

func TestUncomparedAttributesStayWhereTheyArrived(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	wire := &tap{user: u}
	c := u.cluster(local.Options{Nodes: 4, Prepare: wire.prepare})
	u.spread(c, 120)
	// Copying shards again must not move them either.
	u.must(c.Nodes[3].Stop(t.Context()))
	u.must(c.WaitHealthy(t.Context()))
	if !wire.saw("tracked-119") {
		t.Fatal("the tap can't read the traffic, so it shows nothing")
	}
	if wire.saw("private") {
		t.Fatal("an attribute that no rule compares left its node")
	}
	u.run(0, "", "status", "parcel", "tracked-1", "--events")
	if !wire.saw("private-name") {
		t.Error("the tap missed attributes that a user asked to see")
	}
}

func TestClusterWithTokenTLSAndKey(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	wire := &tap{user: u}
	options := local.Options{Nodes: 3, Token: "a bearer token", ClusterKey: "sixteen characters or more", Prepare: wire.prepare}
	options.TLSCert, options.TLSKey = u.certificate()
	c := u.cluster(options)
	u.spread(c, 20)
	u.contains(u.run(0, "", "status", "parcel", "tracked-1", "--events"), "private-name")
	for _, secret := range []string{"tracked-", "private", "duty-covered", options.ClusterKey, options.Token} {
		if wire.saw(secret) {
			t.Errorf("%q crossed the peer network in the clear", secret)
		}
	}

	u.contains(u.run(2, "", "status", "--token", "another"), "ROVE_TOKEN")
	u.contains(u.run(2, "", "status", "--ca-file", ""), "certificate")
	u.contains(u.run(2, "", "status", "--url", "http://"+c.Nodes[0].HTTPAddr), "HTTPS")

	outsider := c.Nodes[2]
	outsider.Kill()
	outsider.Env = []string{"ROVE_CLUSTER_KEY=another key of the same length"}
	u.must(outsider.Start())
	u.eventually("the wrong key is named", func() bool { return strings.Contains(strings.ToLower(outsider.LogTail()), "key") })
	u.run(0, histories("P", 10), "emit")
	if outsider.Client().Ready(t.Context()) == nil {
		t.Error("a node with the wrong key is ready")
	}
}

// certificate writes a self-signed certificate for 127.0.0.1, and its key.
func (u *user) certificate() (certFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	u.must(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	u.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	u.must(err)
	write := func(kind string, der []byte) string {
		path := filepath.Join(u.TempDir(), "file.pem")
		u.must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	return write("CERTIFICATE", cert), write("PRIVATE KEY", private)
}
