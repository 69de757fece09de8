package causal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

var keys = []string{"P1", "P2", "P3", "é"}

func anyToken(t *rapid.T) Token {
	token := Token{}
	for range rapid.IntRange(0, 6).Draw(t, "events") {
		id := event.ID{Source: rapid.SampledFrom([]string{"a#0", "b#1", "z#0"}).Draw(t, "source"), Seq: rapid.Uint64Range(1, 300).Draw(t, "seq")}
		clock := Clock{"parcel", rapid.SampledFrom(keys).Draw(t, "key"), []event.ID{id}, rapid.Uint32().Draw(t, "hint")}
		token = Join(token, Token{Clocks: []Clock{clock}})
	}
	token.Lossy = rapid.Bool().Draw(t, "lossy")
	return token
}

// covers reports whether what follows outer is sure to follow inner, or else to be inconclusive.
func covers(outer, inner Clock) bool {
	return slices.Contains(outer.Latest, Lost) || slices.Equal(outer.Join(inner).Latest, outer.Latest)
}

func TestJoinIsAUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := anyToken(t), anyToken(t)
		for _, key := range append(keys, "other") {
			want := a.Clock("parcel", key).Join(b.Clock("parcel", key)).Latest
			for _, joined := range []Token{Join(a, b), Join(b, a), Join(a, b, a)} {
				if got := joined.Clock("parcel", key).Latest; !slices.Equal(got, want) {
					t.Fatalf("%s: got %v, want %v", key, got, want)
				}
			}
		}
	})
}

func TestNoBudgetHidesAForgottenEdge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		token, budget := anyToken(t), rapid.IntRange(10, 200).Draw(t, "budget")
		text, omitted := token.Fit(budget)
		got, err := Parse(text)
		if err != nil || len(text) > budget || omitted == 0 && !reflect.DeepEqual(got, token) {
			t.Fatalf("%v became %q, %v, %v", token, text, got, err)
		}
		for _, key := range keys {
			if !covers(got.Clock("parcel", key), token.Clock("parcel", key)) {
				t.Fatalf("%s lost an edge in %v", key, got)
			}
		}
	})
}

func TestDamageIsNoticed(t *testing.T) {
	text := Token{Clocks: []Clock{{"parcel", "P1", []event.ID{{Source: "pay.abcdefgh#0", Seq: 3}}, 2}}}.String()
	for i := 1; i < len(text); i++ {
		for _, damaged := range []string{text[:i], text[i:], text[:i] + string(text[i]^1) + text[i+1:]} {
			if got, err := Parse(damaged); !errors.Is(err, ErrDamaged) || !got.Lossy {
				t.Fatalf("%q gave %v, %v", damaged, got, err)
			}
		}
	}
}

func TestNewsBringsItsHint(t *testing.T) {
	old := Clock{Latest: []event.ID{{Source: "a", Seq: 1}}, Hint: 1}
	both := old.Join(Clock{Latest: []event.ID{{Source: "b", Seq: 1}}, Hint: 2})
	if both.Hint != 2 || both.Join(old).Hint != 2 {
		t.Fatalf("got the hints %d and %d", both.Hint, both.Join(old).Hint)
	}
}

func TestNamesAreSpelledOnce(t *testing.T) {
	var token Token
	for i := range 1000 {
		token.Set(Clock{"parcel", fmt.Sprintf("P%07d", i), []event.ID{{Source: "depot.abcdefgh#0", Seq: 1}}, 2})
	}
	if size := len(token.String()); size > 20_000 {
		t.Fatalf("1,000 keys take %d bytes", size)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("\x00\x0cparcel\x02P1\x02\x02\x02a\x01\x02b\x07\x01\x02P2\x00\x01\x03\x01"))
	f.Fuzz(func(t *testing.T, body []byte) {
		sealed := prefix + encoding.EncodeToString(codec.Fixed32(slices.Clone(body), crc32.ChecksumIEEE(body)))
		for _, text := range []string{string(body), sealed} {
			token, err := Parse(text)
			if err != nil && !token.Lossy {
				t.Fatalf("%v came with a token that is not lossy", err)
			}
			if again, err := Parse(token.String()); err != nil || !reflect.DeepEqual(again, token) {
				t.Fatalf("%v came back as %v, %v", token, again, err)
			}
		}
	})
}
