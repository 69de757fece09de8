package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
)

var errKeyWithdrawn = errors.New("its cluster key was withdrawn")

// keyring has the cluster keys. Two nodes can talk if they share any one, so that keys change a node at a time.
type keyring struct {
	keys []string
	// tls only encrypts. Its certificate is random, since anything that is derived from a key would let others test guesses.
	tls *tls.Config
}

func newKeyring(keys []string) (*keyring, error) {
	if len(keys) > MaxKeys {
		return nil, fmt.Errorf("there are %d, and a node takes at most %d", len(keys), MaxKeys)
	}
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	return &keyring{slices.Clone(keys), &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		InsecureSkipVerify:          true, // proveKey tells who is at the other end
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// secure begins TLS, and returns the key that the other end has proved to have.
func (r *keyring) secure(conn net.Conn, outbound bool) (stream *tls.Conn, key string, err error) {
	stream = tls.Server(conn, r.tls)
	if outbound {
		stream = tls.Client(conn, r.tls)
	}
	if err := stream.Handshake(); err != nil {
		return nil, "", err
	}
	state := stream.ConnectionState()
	session, err := state.ExportKeyingMaterial("EXPORTER-rove-peer", nil, 32)
	if err != nil {
		return nil, "", err
	}
	key, err = proveKey(stream, session, r.keys, outbound)
	return stream, key, err
}

// Secure encrypts a connection other than a node's, once both ends have proved that they have a key.
func Secure(conn net.Conn, key string, outbound bool) (net.Conn, error) {
	ring, err := newKeyring([]string{key})
	if err != nil {
		return nil, err
	}
	stream, _, err := ring.secure(conn, outbound)
	return stream, err
}

// SetKeys replaces Config.Keys, and closes the connections that were made with a key that is gone.
// A Transport that began with keys must keep at least one, and one that began without can't get any.
func (t *Transport) SetKeys(keys []string) error {
	if (len(keys) == 0) != (t.keys.Load() == nil) {
		return errors.New("cluster keys can't be turned on or off in a running node")
	}
	if len(keys) == 0 {
		return nil
	}
	return t.useKeys(keys)
}

func (t *Transport) useKeys(keys []string) error {
	ring, err := newKeyring(keys)
	if err != nil {
		return fmt.Errorf("use the cluster keys: %w", err)
	}
	t.keys.Store(ring)
	for l := range t.links.Range {
		l.(*link).checkKey()
	}
	return nil
}

// checkKey closes a link whose key is no longer valid. The next frame dials with one that is.
func (l *link) checkKey() {
	if ring := l.t.keys.Load(); ring != nil && !slices.Contains(ring.keys, l.key) {
		l.abort(errKeyWithdrawn)
	}
}
