package causal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"sync/atomic"
)

const (
	sealedPrefix = "s1."
	// sealBytes is what sealing adds to a token's bytes: a nonce and a tag.
	sealBytes = 12 + 16
)

// Sealer encrypts tokens that may reach outsiders, and reads both kinds.
// A nil Sealer has no secret: it writes a lossy token with no keys, and reads only plain ones.
type Sealer struct {
	ring atomic.Pointer[keyring]
}

type keyring struct {
	sealing cipher.AEAD
	opening map[string]cipher.AEAD // by secret
}

// NewSealer returns a sealer whose tokens those with the same secret can read.
func NewSealer(secret string) (*Sealer, error) {
	s := &Sealer{}
	s.ring.Store(&keyring{})
	return s, s.Add(secret, true)
}

// Add makes the sealer read the tokens of one more secret, and if asked seal with that from now on.
// An empty one is left out. It may run beside any other method, but not beside itself.
func (s *Sealer) Add(secret string, seal bool) error {
	if secret == "" {
		return nil
	}
	key, err := hkdf.Key(sha256.New, []byte(secret), nil, "rove sealed token 1", 32)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		return err
	}
	old := s.ring.Load()
	next := &keyring{old.sealing, map[string]cipher.AEAD{secret: aead}}
	maps.Copy(next.opening, old.opening)
	if seal {
		next.sealing = aead
	}
	s.ring.Store(next)
	return nil
}

// Fit is [Token.Fit] for sealed text. The budget must be 50 or more.
func (s *Sealer) Fit(t Token, budget int) (text string, omitted int) {
	switch {
	case t.Empty():
		return "", 0
	case s == nil:
		return Token{Lossy: true}.Fit(math.MaxInt)
	}
	data, omitted := t.encode(budget, sealBytes)
	return toText(sealedPrefix, s.ring.Load().sealing.Seal(nil, nil, data, nil)), omitted
}

// ErrOtherSecret is an [ErrDamaged] that another secret might mend.
var ErrOtherSecret = errors.New("it is sealed, and was changed on the way or made with a secret that this client lacks, as before it has reached a node; " +
	"give all services the same ROVE_CONTEXT_SECRET")

func (s *Sealer) open(sealed []byte) ([]byte, error) {
	if s == nil {
		return nil, errors.New("it is sealed, and only a client's Import or Absorb can read it")
	}
	for _, key := range s.ring.Load().opening {
		if data, err := key.Open(nil, nil, sealed, nil); err == nil {
			return data, nil
		}
	}
	return nil, ErrOtherSecret
}
