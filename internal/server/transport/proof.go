package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/cloudflare/circl/group"
)

const (
	// MaxKeys bounds a handshake's work, and the guesses that one connection can try.
	MaxKeys    = 32
	shareBytes = 32
)

// share is one end's part of the exchange for one key.
type share struct {
	secret group.Scalar
	public []byte
}

// proveKey returns a key that both ends have. It is the construction of CPace, a password-authenticated key exchange, over
// ristretto255: Diffie-Hellman on a generator that is hashed from the key and the TLS session. The two ends get the same result
// only with the same key and nobody between them. Nothing that is sent lets anyone test a guess afterwards, not even the other end.
//
// Each end sends a share for each of its keys, and then a proof for each pair of shares.
func proveKey(stream io.ReadWriter, session []byte, keys []string, outbound bool) (string, error) {
	ours := make([]share, len(keys))
	message := []byte{byte(len(keys))}
	for i, key := range keys {
		generator := group.Ristretto255.HashToElement(slices.Concat(session, []byte(key)), []byte("rove peer key 1"))
		secret := group.Ristretto255.RandomNonZeroScalar(rand.Reader)
		public, err := generator.Mul(generator, secret).MarshalBinary()
		if err != nil {
			return "", err
		}
		ours[i], message = share{secret, public}, append(message, public...)
	}
	count, err := exchange(stream, message, 1)
	if err != nil {
		return "", err
	}
	if count[0] == 0 || count[0] > MaxKeys {
		return "", errWrongKey
	}
	theirs := make([]byte, int(count[0])*shareBytes)
	if _, err := io.ReadFull(stream, theirs); err != nil {
		return "", err
	}

	// Both ends take the pairs in one order, by the dialler's key and then by the acceptor's, so that they pick the same.
	pairs := len(ours) * int(count[0])
	sent, due, owners := make([][]byte, pairs), make([][]byte, pairs), make([]string, pairs)
	for j := range int(count[0]) {
		public, element := theirs[j*shareBytes:][:shareBytes], group.Ristretto255.NewElement()
		if element.UnmarshalBinary(public) != nil || element.IsIdentity() {
			return "", errWrongKey
		}
		for i, own := range ours {
			result, err := group.Ristretto255.NewElement().Mul(element, own.secret).MarshalBinary()
			if err != nil {
				return "", err
			}
			pair := j*len(ours) + i
			if outbound {
				pair = i*int(count[0]) + j
			}
			sent[pair], due[pair] = proof(result, session, outbound, own.public, public), proof(result, session, !outbound, public, own.public)
			owners[pair] = keys[i]
		}
	}
	got, err := exchange(stream, slices.Concat(sent...), pairs*sha256.Size)
	if err != nil {
		return "", err
	}
	for pair := range pairs {
		if hmac.Equal(got[pair*sha256.Size:][:sha256.Size], due[pair]) {
			return owners[pair], nil
		}
	}
	return "", errWrongKey
}

// proof names its sender's role, so that it can't be sent back.
func proof(result, session []byte, fromDialler bool, senders, receivers []byte) []byte {
	role := []byte("acceptor")
	if fromDialler {
		role = []byte("dialler")
	}
	mac := hmac.New(sha256.New, result)
	mac.Write(slices.Concat(session, senders, receivers, role))
	return mac.Sum(nil)
}

// exchange writes a message that the socket's buffers have room for, and reads so many bytes of the other end's.
func exchange(stream io.ReadWriter, message []byte, size int) ([]byte, error) {
	if _, err := stream.Write(message); err != nil {
		return nil, err
	}
	answer := make([]byte, size)
	_, err := io.ReadFull(stream, answer)
	return answer, err
}
