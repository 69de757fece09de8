package access

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/server/transport"
)

const minClusterKey = 16

// Source gives the valid values of one secret: a variable's value, and the lines of a file. Either may be missing.
type Source struct{ Value, File string }

func (s Source) given() bool { return s != Source{} }

// Config says where a node's secrets are.
type Config struct {
	Token, EmitToken, ReadToken, ResolveToken, ArchiveToken, SetToken, ClusterKey Source
	TLSCert, TLSKey                                                               string // PEM files
	// PlainHTTP lets tokens come from other machines with no TLS, as behind a service mesh.
	PlainHTTP bool
}

// Guarded reports whether both callers and peers must prove who they are.
func (c Config) Guarded() bool { return c.Token.given() && c.ClusterKey.given() }

// Secrets is what a node's secrets are now. Its methods are safe for concurrent use.
type Secrets struct {
	// Tokens is nil if callers need none.
	Tokens *Tokens

	clusterKeys atomic.Pointer[[]string]
	certificate atomic.Pointer[tls.Certificate]
	watched     []*watched
}

// Load reads every secret once. Watch keeps them fresh.
func Load(c Config) (*Secrets, error) {
	switch {
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return nil, errors.New("--tls-cert and --tls-key go together")
	case !c.Token.given() && (c.EmitToken.given() || c.ReadToken.given() || c.ResolveToken.given() || c.ArchiveToken.given() || c.SetToken.given()):
		return nil, errors.New("tokens to emit, to read, to resolve, to archive or for a rule set need one to administer as well: set ROVE_TOKEN or --token-file")
	}
	s := &Secrets{}
	if c.Token.given() {
		s.Tokens = NewTokens()
	}
	s.addList("ROVE_TOKEN or --token-file", c.Token, s.tokenSetter(All))
	s.addList("ROVE_EMIT_TOKEN or --emit-token-file", c.EmitToken, s.tokenSetter(Emit))
	s.addList("ROVE_READ_TOKEN or --read-token-file", c.ReadToken, s.tokenSetter(Read))
	s.addList("ROVE_RESOLVE_TOKEN or --resolve-token-file", c.ResolveToken, s.tokenSetter(Read|Resolve))
	s.addList("ROVE_ARCHIVE_TOKEN or --archive-token-file", c.ArchiveToken, s.tokenSetter(Read|Archive))
	s.addList("--set-token-file", c.SetToken, s.setOwners)
	s.addList("ROVE_CLUSTER_KEY or --cluster-key-file", c.ClusterKey, s.setClusterKeys)
	if c.TLSCert != "" {
		s.watched = append(s.watched, &watched{name: "--tls-cert and --tls-key", files: []string{c.TLSCert, c.TLSKey}, apply: s.setCertificate})
	}
	for _, w := range s.watched {
		if err := w.take(w.read()); err != nil {
			return nil, fmt.Errorf("%s: %w", w.name, err)
		}
	}
	return s, nil
}

func (s *Secrets) addList(name string, source Source, set func(values []string) error) {
	if !source.given() {
		return
	}
	w := &watched{name: name, apply: func(texts []string) error {
		values := Lines(strings.Join(texts, ""))
		if value := strings.TrimSpace(source.Value); value != "" {
			values = append(values, value)
		}
		return set(values)
	}}
	if source.File != "" {
		w.files = []string{source.File}
	}
	s.watched = append(s.watched, w)
}

// Lines returns the secrets in a file: one to a line, without white space round it, blank lines, or lines that start with #.
func Lines(text string) (values []string) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if value := strings.TrimSpace(line); value != "" && value[0] != '#' {
			values = append(values, value)
		}
	}
	return values
}

func (s *Secrets) tokenSetter(rights Rights) func([]string) error {
	return func(tokens []string) error {
		if rights == All && len(tokens) == 0 {
			return errors.New("there is no token in it")
		}
		for _, token := range tokens {
			if strings.ContainsFunc(token, func(r rune) bool { return r < ' ' && r != '\t' }) {
				return errors.New("a token has a line break or another control character, which no header can carry")
			}
		}
		s.Tokens.Set(rights, tokens)
		return nil
	}
}

// setOwners names no part of a bad line, since that may be a token.
func (s *Secrets) setOwners(lines []string) error {
	bySet := map[string][]string{}
	for i, line := range lines {
		words := strings.Fields(line)
		if len(words) != 2 || rulebook.CheckName(words[0]) != nil {
			return fmt.Errorf("entry %d is not the name of a rule set, a space and a token", i+1)
		}
		bySet[words[0]] = append(bySet[words[0]], words[1])
	}
	s.Tokens.SetOwners(bySet)
	return nil
}

func (s *Secrets) setClusterKeys(keys []string) error {
	if len(keys) == 0 {
		return errors.New("there is no key in it")
	}
	if len(keys) > transport.MaxKeys {
		return fmt.Errorf("there are %d keys, and a node takes at most %d", len(keys), transport.MaxKeys)
	}
	for _, key := range keys {
		if len(key) < minClusterKey {
			return fmt.Errorf("a key needs %d or more characters", minClusterKey)
		}
	}
	s.clusterKeys.Store(&keys)
	return nil
}

func (s *Secrets) setCertificate(texts []string) error {
	certificate, err := tls.X509KeyPair([]byte(texts[0]), []byte(texts[1]))
	if err == nil {
		s.certificate.Store(&certificate)
	}
	return err
}

// ClusterKeys returns the keys of which a peer must have one, or nil if it needs none.
func (s *Secrets) ClusterKeys() []string {
	if keys := s.clusterKeys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// Certificate returns the one for HTTPS, or nil without that.
func (s *Secrets) Certificate() *tls.Certificate { return s.certificate.Load() }

// CertificateEnd returns when the certificate expires, or the zero time if there is none.
func (s *Secrets) CertificateEnd() time.Time {
	if c := s.Certificate(); c != nil && c.Leaf != nil {
		return c.Leaf.NotAfter
	}
	return time.Time{}
}
