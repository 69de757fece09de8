package causal

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

const (
	// KeyBudget is the length that one key's token should not pass.
	KeyBudget = 128
	// MaxText is the length of the longest text that Parse reads.
	MaxText = 4 << 20

	prefix = "r1."
	// refsPrefix takes its place if the token has Refs, so that a reader which knows of none takes it for lossy.
	refsPrefix = "r2."

	flagLossy = 1
	flagRefs  = 2

	// summaryPrefix starts the key of a clock in which an earlier release marks many keys. Such a token is read as lossy.
	summaryPrefix = "\x00marks "
	// TuckedKey is that of a clock with no entity, whose references hold for all keys.
	TuckedKey = "\x00refs"
)

var encoding = base64.RawURLEncoding.Strict()

// ErrDamaged reports text that is not a token of this version.
var ErrDamaged = errors.New("damaged token")

// Wide reports whether the clock passes KeyBudget and a reference could make it shorter.
func (c Clock) Wide() bool {
	return len(c.Latest) > 1 && len(Token{Clocks: []Clock{c}}.String()) > KeyBudget
}

// String returns the token as text, which is empty for an empty token.
func (t Token) String() string {
	text, _ := t.Fit(math.MaxInt)
	return text
}

// Fit returns the token as text of at most budget bytes, which must be 10 or more.
// If it has to leave keys or references out, it says how many, and the text is of a lossy token.
func (t Token) Fit(budget int) (text string, omitted int) {
	if t.Empty() {
		return "", 0
	}
	data, omitted := t.encode(budget, 0)
	return toText(prefixFor(data), data), omitted
}

func prefixFor(data []byte) string {
	if len(data) > 0 && data[0]&flagRefs != 0 {
		return refsPrefix
	}
	return prefix
}

// encode returns the token's bytes, such that with so many more their text fits the budget.
func (t Token) encode(budget, more int) (data []byte, omitted int) {
	body, seen := make([]byte, 1, KeyBudget), names{}
	tooLong := func(b []byte) bool { return len(prefix)+encoding.EncodedLen(len(b)+crc32.Size+more) > budget }
	if len(t.Refs) > 0 {
		body[0] = flagRefs
		if body = seen.appendIDs(body, t.Refs); tooLong(body) {
			data, omitted = Token{Clocks: t.Clocks, Lossy: true}.encode(budget, more)
			return data, omitted + len(t.Refs)
		}
	}
	for i, c := range t.Clocks {
		longer := seen.appendIDs(codec.Uint(codec.Bytes(seen.append(body, c.Entity), c.Key), c.Hint), c.Latest)
		if tooLong(longer) {
			omitted = len(t.Clocks) - i
			break
		}
		body = longer
	}
	if t.Lossy || omitted > 0 {
		body[0] |= flagLossy
	}
	return codec.Fixed32(body, crc32.ChecksumIEEE(body)), omitted
}

func toText(prefix string, data []byte) string {
	text := append(make([]byte, 0, len(prefix)+encoding.EncodedLen(len(data))), prefix...)
	return codec.View(encoding.AppendEncode(text, data))
}

// names numbers the entities and sources that a token has spelled out, so that each is spelled once.
type names map[string]int

// append writes 2n+1 for the nth name again, or twice a new name's length and then the name.
func (seen names) append(b []byte, name string) []byte {
	if n, ok := seen[name]; ok {
		return codec.Uint(b, 2*n+1)
	}
	seen[name] = len(seen)
	return append(codec.Uint(b, 2*len(name)), name...)
}

func (seen names) appendIDs(b []byte, ids []event.ID) []byte {
	b = codec.Uint(b, len(ids))
	for _, id := range ids {
		b = codec.Uint(seen.append(b, id.Source), id.Seq)
	}
	return b
}

// Parse reads a token, or several with commas between, which it joins. With an
// error it returns a lossy token, so that ignoring the error causes no wrong verdict.
func Parse(text string) (Token, error) { return (*Sealer)(nil).Parse(text) }

// Parse is the function [Parse], and also reads sealed tokens.
func (s *Sealer) Parse(text string) (Token, error) {
	if len(text) > MaxText {
		return Token{Lossy: true}, fmt.Errorf("%w: %d bytes, past the limit of %d", ErrDamaged, len(text), MaxText)
	}
	tokens := make([]Token, 0, 2)
	for part := range strings.SplitSeq(text, ",") {
		part = strings.Trim(part, " \t\r\n")
		if part == "" {
			continue
		}
		t, err := s.parseOne(part)
		if err != nil {
			return Token{Lossy: true}, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		tokens = append(tokens, t)
	}
	return Join(tokens...), nil
}

// IsPlain reports whether text starts as a token that is not sealed.
func IsPlain(text string) bool {
	return strings.HasPrefix(text, prefix) || strings.HasPrefix(text, refsPrefix)
}

var errChanged = errors.New("it was cut short or changed on the way")

func (s *Sealer) parseOne(text string) (Token, error) {
	sealed := strings.HasPrefix(text, sealedPrefix)
	if !sealed && !IsPlain(text) {
		return Token{}, errors.New(`it does not start with "` + prefix + `" or "` + refsPrefix + `"`)
	}
	data, err := encoding.DecodeString(text[len(prefix):])
	if err != nil || !sealed && !strings.HasPrefix(text, prefixFor(data)) {
		return Token{}, errChanged
	}
	if sealed {
		if data, err = s.open(data); err != nil {
			return Token{}, err
		}
	}
	return decode(data)
}

func decode(data []byte) (Token, error) {
	end := len(data) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return Token{}, errChanged
	}
	usual := new(struct { // a single allocation for the usual token
		clock [1]Clock
		ids   [1]event.ID
		names [2]string
	})
	r := reader{Reader: codec.NewReader(data[:end]), names: usual.names[:0], ids: usual.ids[:0]}
	flags := r.Below(flagLossy | flagRefs + 1)
	t := Token{Lossy: flags&flagLossy != 0}
	if flags&flagRefs != 0 {
		t.Refs = r.latest()
		if slices.ContainsFunc(t.Refs, func(id event.ID) bool { return !event.IsReference(id.Source) }) {
			r.Fail()
		}
	}
	if r.Len() > 0 {
		t.Clocks = usual.clock[:0]
	}
	for r.Len() > 0 {
		c := r.clock()
		if n := len(t.Clocks); n > 0 && t.Clocks[n-1].compare(c.Entity, c.Key) >= 0 {
			r.Fail()
		}
		t.Clocks = append(t.Clocks, c)
	}
	if slices.ContainsFunc(t.Clocks, Clock.isSummary) {
		t.Clocks, t.Lossy = slices.DeleteFunc(t.Clocks, Clock.isSummary), true
	}
	if i, ok := t.find("", TuckedKey); ok && r.Err() == nil {
		refs := slices.DeleteFunc(t.Clocks[i].Latest, func(id event.ID) bool { return !event.IsReference(id.Source) })
		t.Clocks = slices.Delete(t.Clocks, i, i+1)
		t = Join(t, Refer(refs...))
	}
	return t, r.Err()
}

func (c Clock) isSummary() bool { return c.Entity == "" && strings.HasPrefix(c.Key, summaryPrefix) }

type reader struct {
	codec.Reader
	names []string
	ids   []event.ID // room for the next clock's
}

func (r *reader) clock() Clock {
	entity, key, hint := r.name(), r.View(), r.Uint()
	if hint > math.MaxUint32 {
		r.Fail()
	}
	return Clock{Entity: entity, Key: key, Latest: r.latest(), Hint: uint32(hint)}
}

func (r *reader) latest() []event.ID {
	ids, count := r.ids, r.Count()
	r.ids = nil
	if count == 0 {
		r.Fail()
	}
	for previous := ""; count > 0 && r.Err() == nil; count-- {
		id := event.ID{Source: r.name(), Seq: r.Uint()}
		if id.Source <= previous || id.Seq == 0 {
			r.Fail()
		}
		ids, previous = append(ids, id), id.Source
	}
	return ids
}

func (r *reader) name() string {
	n := r.Below(MaxText)
	if n%2 == 0 {
		r.names = append(r.names, codec.View(r.Take(n/2)))
		return r.names[len(r.names)-1]
	}
	if n/2 >= len(r.names) {
		r.Fail()
		return ""
	}
	return r.names[n/2]
}
