package client

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// Token is a causal past: for each of some keys, the events that the next one
// follows. It is an immutable value. The zero Token follows nothing.
type Token struct {
	// The usual token names one event, and lies all in these fields, so that making it allocates nothing.
	entity, key string
	latest      ID // zero if the token is empty, or has many
	hint        uint32

	many *causal.Token // any other token
}

// lostToken makes whatever follows it unsure.
var lostToken = tokenOf(causal.Token{Lossy: true})

// tokenOf may share t's memory.
func tokenOf(t causal.Token) Token {
	switch {
	case t.Empty():
		return Token{}
	case len(t.Clocks) == 1 && len(t.Clocks[0].Latest) == 1 && !t.Lossy && len(t.Refs) == 0:
		c := &t.Clocks[0]
		return Token{entity: c.Entity, key: c.Key, latest: c.Latest[0], hint: c.Hint}
	}
	return Token{many: new(t)}
}

// expand is the inverse of tokenOf.
func (t *Token) expand() causal.Token {
	switch {
	case t.many != nil:
		return *t.many
	case t.empty():
		return causal.Token{}
	}
	return causal.Token{}.With(t.entity, t.key, t.latest, t.hint)
}

func (t *Token) empty() bool { return t.many == nil && t.latest.Seq == 0 }

func (t *Token) lossy() bool { return t.many != nil && t.many.Lossy }

// onlyLists reports whether the token says nothing of the keys that it does not list.
func (t *Token) onlyLists() bool { return !t.lossy() && len(t.references()) == 0 }

// keys counts the keys that the token lists.
func (t *Token) keys() int {
	switch {
	case t.many != nil:
		return len(t.many.Clocks)
	case t.empty():
		return 0
	}
	return 1
}

func (t *Token) has(entity, key string) bool {
	if t.many != nil {
		return t.many.Has(entity, key)
	}
	return !t.empty() && t.key == key && t.entity == entity
}

// hasOnly reports whether the token says nothing of any other key.
func (t *Token) hasOnly(entity, key string) bool {
	if m := t.many; m != nil {
		return !m.Lossy && len(m.Refs) == 0 && len(m.Clocks) == 1 && m.Has(entity, key)
	}
	return t.empty() || t.has(entity, key)
}

// references returns those that are for all keys.
func (t *Token) references() []ID {
	if t.many == nil {
		return nil
	}
	return t.many.Refs
}

// addPast joins into ids what the token knows of a key, and also returns its hint.
func (t *Token) addPast(ids []ID, entity, key string) (_ []ID, hint uint32) {
	switch {
	case t.many != nil:
		clock := t.many.Clock(entity, key)
		return addIDs(ids, clock.Latest...), clock.Hint
	case t.has(entity, key):
		return addIDs(ids, t.latest), t.hint
	}
	return ids, 0
}

// with returns a token in which one event stands for a key's past.
func (t *Token) with(entity, key string, latest ID, hint uint32) Token {
	if t.hasOnly(entity, key) {
		return Token{entity: entity, key: key, latest: latest, hint: hint}
	}
	return Token{many: new(t.expand().With(entity, key, latest, hint))}
}

func lostIf(t Token, lost bool) Token {
	if lost {
		return t.Join(lostToken)
	}
	return t
}

// ParseToken reads a token's text, or several with commas between, which it joins.
//
// For damaged text it returns ErrDamaged, and a token that makes whatever
// follows it unsure. Use that token: an empty one could cause a false violation.
func ParseToken(text string) (Token, error) {
	t, err := causal.Parse(text)
	return tokenOf(t), err
}

// KafkaRecord returns the text of a token that follows the events which `rove connect` makes of a record.
// A consumer gives it to [Client.Import] beside the record's header, and a producer to [Client.Absorb] once the record is written.
func KafkaRecord(topic string, partition int32, offset int64, timestamp time.Time) string {
	return causal.Record{Topic: topic, Partition: partition, Offset: offset, Time: timestamp.UnixMilli()}.Token().String()
}

// String returns the token as text of letters, digits, '.', '_' and '-', or several such with commas
// between. To keep a joined token short, pass it through [Client.Narrow] first.
func (t Token) String() string { return t.expand().String() }

// MarshalText implements [encoding.TextMarshaler].
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler], as ParseToken.
func (t *Token) UnmarshalText(text []byte) (err error) {
	*t, err = ParseToken(string(text))
	return err
}

// Join returns the token that follows t and all the others. Giving the most recent last makes for the best hint.
func (t Token) Join(others ...Token) Token {
	some := slices.DeleteFunc(append(append(make([]Token, 0, 4), t), others...), func(t Token) bool { return t.empty() })
	if len(some) == 1 {
		return some[0]
	}
	all := make([]causal.Token, 0, 4)
	for i := range some {
		all = append(all, some[i].expand())
	}
	return tokenOf(causal.Join(all...))
}

// Only returns the token for a message that is about these keys alone.
func (t Token) Only(entity string, keys ...string) Token {
	var only causal.Token
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if clock := t.expand().Clock(entity, key); len(clock.Latest) > 0 {
			only.Set(clock)
		}
	}
	return tokenOf(only)
}

// Since returns what a receiver of an earlier token of the same flow still needs, in order to follow t.
// It keeps the tokens of a long stream of messages short.
func (t Token) Since(earlier Token) Token { return tokenOf(t.expand().Since(earlier.expand())) }

// beyond is Since, but never repeats the other token's events, even if only t is lossy.
func (t Token) beyond(other Token) Token {
	if t.empty() || other.empty() {
		return t
	}
	listed := t.expand()
	listed.Lossy = false
	news := listed.Since(other.expand())
	news.Lossy = t.lossy() && !other.lossy()
	return tokenOf(news)
}

// Latest lists the events and references of a key that the next one directly follows.
func (t Token) Latest(entity, key string) []ID {
	ids, _ := t.addPast(nil, entity, key)
	return ids
}

// Doubts returns what to join with t if its work may or may not have heard of another token. To follow that token might
// invent an edge, and to ignore it might lose one. So the result makes those keys unsure for which the token has news.
func (t Token) Doubts(heard Token) Token {
	own, other := t.expand(), heard.expand()
	doubts := causal.Token{Lossy: other.Lossy, Refs: addDoubts(nil, own.Refs, other.Refs)}
	for _, clock := range other.Clocks {
		if clock.Latest = addDoubts(nil, own.Clock(clock.Entity, clock.Key).Latest, clock.Latest); len(clock.Latest) > 0 {
			doubts.Clocks = append(doubts.Clocks, clock)
		}
	}
	return tokenOf(doubts)
}

// addDoubts joins into ids what stands for the entries that may have been heard of, unless they are known anyway.
// Lost is never known, since it can stand for other events each time.
func addDoubts(ids, known, heard []ID) []ID {
	for _, id := range heard {
		switch reference := event.IsReference(id.Source); {
		case id != causal.Lost && event.Covers(known, id) && (!reference || id.Seq != event.Unread):
		case reference:
			ids = addIDs(ids, ID{Source: id.Source, Seq: event.Unread})
		default:
			ids = addIDs(ids, causal.Lost)
		}
	}
	return ids
}
