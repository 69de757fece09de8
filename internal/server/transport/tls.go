package transport

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
)

// keyRounds slows the guessing of a weak key by someone who has seen the certificate.
const keyRounds = 100_000

var errKeyWithdrawn = errors.New("its cluster key was withdrawn")

// keyring has a certificate for each cluster key. Two nodes can talk if they share any one, so that keys change
// a node at a time. Each end must prove that it holds the private half, so names, dates and authorities play no part.
type keyring struct {
	names        []string // of the public halves
	certificates []tls.Certificate
}

func newKeyring(clusterKeys []string) (*keyring, error) {
	ring := &keyring{}
	for _, key := range clusterKeys {
		seed, err := pbkdf2.Key(sha256.New, key, []byte("rove peer certificate 1"), keyRounds, ed25519.SeedSize)
		if err != nil {
			return nil, err
		}
		private := ed25519.NewKeyFromSeed(seed)
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
		if err != nil {
			return nil, err
		}
		ring.names = append(ring.names, keyName(private.Public()))
		ring.certificates = append(ring.certificates, tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private})
	}
	return ring, nil
}

func keyName(public any) string {
	key, _ := public.(ed25519.PublicKey)
	return hex.EncodeToString(key)
}

// secure begins TLS. The dialler lists its keys' names as application protocols, the other end shows the certificate
// of the first that it has too, and the dialler answers with the same. The handshake sets *used to that key's name.
func (r *keyring) secure(conn net.Conn, outbound bool, used *string) *tls.Conn {
	config := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) > 0 {
				*used = keyName(state.PeerCertificates[0].PublicKey)
			}
			if !slices.Contains(r.names, *used) {
				return errWrongKey
			}
			return nil
		},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return r.among(hello.SupportedProtos...), nil
		},
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return r.among(*used), nil },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	if !outbound {
		return tls.Server(conn, config)
	}
	config.NextProtos = r.names
	return tls.Client(conn, config)
}

// among returns the certificate of the first named key that the ring has. With none it returns any, which the other end then refuses.
func (r *keyring) among(names ...string) *tls.Certificate {
	for _, name := range names {
		if i := slices.Index(r.names, name); i >= 0 {
			return &r.certificates[i]
		}
	}
	return &r.certificates[0]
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
		return fmt.Errorf("derive a certificate from a cluster key: %w", err)
	}
	t.keys.Store(ring)
	for l := range t.links.Range {
		l.(*link).checkKey()
	}
	return nil
}

// checkKey closes a link whose key is no longer valid. The next frame dials with one that is.
func (l *link) checkKey() {
	if ring := l.t.keys.Load(); ring != nil && !slices.Contains(ring.names, l.key) {
		l.abort(errKeyWithdrawn)
	}
}
