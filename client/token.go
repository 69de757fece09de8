package client

import (
	"slices"

	"rove.example/rove/internal/causal"
)

// Token is a causal past: for each of some keys, the events that the next one
// follows. It is an immutable value. The zero Token follows nothing.
type Token struct{ token causal.Token }

// ParseToken reads a token's text, or several with commas between, which it joins.
//
// For damaged text it returns ErrDamaged, and a token that makes whatever
// follows it inconclusive. Use that token: an empty one could cause a false violation.
func ParseToken(text string) (Token, error) {
	t, err := causal.Parse(text)
	return Token{t}, err
}

// String returns the token as text of letters, digits, '.', '_' and '-'. To
// keep a joined token short, pass it through [Client.Narrow] first.
func (t Token) String() string { return t.token.String() }

// MarshalText implements [encoding.TextMarshaler].
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler], as ParseToken.
func (t *Token) UnmarshalText(text []byte) (err error) {
	*t, err = ParseToken(string(text))
	return err
}

// Join returns the token that follows t and all the others. Giving the most recent last makes for the best hint.
func (t Token) Join(others ...Token) Token {
	all := append(make([]causal.Token, 0, 4), t.token)
	for _, other := range others {
		all = append(all, other.token)
	}
	return Token{causal.Join(all...)}
}

// Only returns the token for a message that is about these keys alone.
func (t Token) Only(entity string, keys ...string) Token {
	var only causal.Token
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if clock := t.token.Clock(entity, key); len(clock.Latest) > 0 {
			only.Set(clock)
		}
	}
	return Token{only}
}

// Latest lists the events of a key that the next one directly follows.
func (t Token) Latest(entity, key string) []ID {
	return slices.Clone(t.token.Clock(entity, key).Latest)
}
