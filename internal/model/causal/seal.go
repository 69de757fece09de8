package causal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"math"
)

const (
	sealedPrefix = "s1."
	// sealBytes is what sealing adds to a token's bytes: a nonce and a tag.
	sealBytes = 12 + 16
)

// Sealer encrypts tokens that may reach outsiders, and reads both kinds.
// A nil Sealer has no secret: it writes a lossy token with no keys, and reads only plain ones.
type Sealer struct{ aead cipher.AEAD }

// NewSealer returns a sealer whose tokens those with the same secret can read.
func NewSealer(secret string) (*Sealer, error) {
	key, err := hkdf.Key(sha256.New, []byte(secret), nil, "rove sealed token 1", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &Sealer{aead}, err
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
	return toText(sealedPrefix, s.aead.Seal(nil, nil, data, nil)), omitted
}

var errOtherSecret = errors.New("it is sealed, and was changed on the way or made with another secret; give all services the same ROVE_CONTEXT_SECRET")

func (s *Sealer) open(sealed []byte) ([]byte, error) {
	if s == nil {
		return nil, errors.New("it is sealed, and only a client's Import or Absorb can read it")
	}
	data, err := s.aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, errOtherSecret
	}
	return data, nil
}
