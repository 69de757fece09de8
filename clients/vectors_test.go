// Package clients_test checks that the clients in other languages agree with the one in Go.
package clients_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"flag"
	"hash/crc32"
	"os"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

var update = flag.Bool("update", false, "rewrite the vectors in testdata")

type object = map[string]any

func id(source string, seq uint64) event.ID { return event.ID{Source: source, Seq: seq} }

func clock(entity, key string, hint uint32, latest ...event.ID) causal.Clock {
	return causal.Clock{Entity: entity, Key: key, Latest: latest, Hint: hint}
}

var tokens = []causal.Token{
	{},
	{Lossy: true},
	{Clocks: []causal.Clock{clock("parcel", "P1", 3, id("pay.AAAAAAAA#0", 1))}},
	{Lossy: true, Clocks: []causal.Clock{clock("parcel", "P1", 1<<32-1, id("depot.BBBBBBBB#7", 300), id("pay.AAAAAAAA#0", 1<<53-1))}},
	{Clocks: []causal.Clock{ // the last two keys sort the other way round in UTF-16
		clock("crate", "P1", 0, id("crate", 1)),
		clock("parcel", "P1", 2, id("depot.BBBBBBBB#7", 2)),
		clock("parcel", "\uff21", 2, id("depot.BBBBBBBB#7", 1)),
		clock("parcel", "📦", 200, id("\uff21", 128), id("📦", 127)),
	}},
	{Clocks: []causal.Clock{clock("", "\x00marks V1r5mnHnWa", 0, causal.Lost)}}, // an earlier release's summary
}

func tokenVectors(t *testing.T) (plain, joins []object) {
	for _, token := range tokens {
		clocks := []object{}
		for _, c := range token.Clocks {
			clocks = append(clocks, object{"entity": c.Entity, "key": c.Key, "latest": c.Latest, "hint": c.Hint})
		}
		plain = append(plain, object{"clocks": clocks, "lossy": token.Lossy, "text": token.String()})
		for _, other := range tokens[1:] {
			input := token.String() + ", " + other.String()
			joined, err := causal.Parse(input)
			if err != nil {
				t.Fatal(err)
			}
			for _, budget := range []int{128, 7000} {
				output, _ := joined.Fit(budget)
				joins = append(joins, object{"input": input, "budget": budget, "output": output})
			}
		}
	}
	return plain, joins
}

func damagedVectors(t *testing.T) []string {
	good := tokens[2].String()
	damaged := []string{"r1.", "r2." + good[3:], good[:len(good)-1], good + "=", good + ",x", good[:9] + "!" + good[9:]}
	for _, body := range []string{ // each with a right checksum
		"\x02",                                     // an unknown flag
		"\x00\x02e\x01k\x00\x00",                   // no events
		"\x00\x02e\x01k\x00\x01\x02a\x00",          // seq 0
		"\x00\x02e\x01k\x00\x01\x07\x01",           // a name that was never spelled
		"\x00\x02e\x01k\x00\x02\x02b\x01\x02a\x01", // sources out of order
		"\x00\x02e\x01k\x00\x01\x02a\x01\x01\x01k\x00\x01\x03\x01", // a key twice
	} {
		damaged = append(damaged, "r1."+base64.RawURLEncoding.EncodeToString(codec.Fixed32([]byte(body), crc32.ChecksumIEEE([]byte(body)))))
	}
	for _, text := range damaged {
		if _, err := causal.Parse(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
	return damaged
}

func eventVectors() (vectors []object) {
	for _, e := range []event.Event{
		{Entity: "parcel", Key: "📦", Type: "paid", ID: id("pay#2", 1), Resumes: true, Hint: 300, After: []event.ID{id("a", 1), id("b", 1<<40)}, Attrs: []byte(`{"é":1}`)},
		{Entity: "parcel", Key: "P2", ID: id("pay#2", 129), Dropped: true, After: []event.ID{}},
	} {
		vectors = append(vectors, object{
			"entity": e.Entity, "key": e.Key, "type": e.Type, "source": e.Source, "seq": e.Seq, "after": e.After, "hint": e.Hint,
			"resumes": e.Resumes, "dropped": e.Dropped, "attrs": string(e.Attrs), "hex": hex.EncodeToString(clientproto.AppendEvent(nil, &e)),
		})
	}
	return vectors
}

func answerVector() object {
	var w clientproto.AnswerWriter
	var list []object
	for _, a := range []clientproto.Answer{{First: 200, Count: 130}, {Count: 2, Result: clientproto.Retry}, {First: 9, Count: 1, Result: clientproto.Refused, Cause: "no rules"}} {
		for i := range a.Count {
			w.Add(a.First+i, a.Result, a.Cause)
		}
		list = append(list, object{"first": a.First, "count": a.Count, "result": a.Result, "cause": a.Cause})
	}
	return object{"hex": hex.EncodeToString(w.Take(nil)), "list": list}
}

func helloVector() object {
	g := clientproto.Greeting{Node: 300, Retain: 2000 * time.Hour}
	return object{"hex": hex.EncodeToString(clientproto.AppendHello(nil, g)), "node": g.Node, "retainMs": g.Retain.Milliseconds()}
}

func splitVectors() (vectors []object) {
	for _, key := range []string{"", "P1", "📦", "0123456789abc", strings.Repeat("long", 10), strings.Repeat("longer", 50)} {
		vectors = append(vectors, object{"entity": "parcel", "key": key, "hex": hex.EncodeToString(dropfilter.Of("parcel", key))})
	}
	return vectors
}

// denseVector has so many multiples of a step as the fingerprints of bucket 7.
func denseVector() object {
	const keys, step = 3000, 0x1e3779b9
	var s dropfilter.Shared
	for i := range uint32(keys) {
		s.Add(dropfilter.Mark(i*step)<<32 | 7)
	}
	sum := sha256.Sum256(s.Filters(1)[0])
	return object{"keys": keys, "step": step, "sha256": hex.EncodeToString(sum[:])}
}

// The files are also the record of the formats: add to them, and change nothing.
func TestVectors(t *testing.T) {
	plain, joins := tokenVectors(t)
	compareVectors(t, "testdata/vectors.json", object{
		"tokens": plain, "joins": joins, "damaged": damagedVectors(t),
		"hello": helloVector(), "events": eventVectors(), "answers": answerVector(),
		"splitFilters": splitVectors(), "denseFilter": denseVector(),
	})
	compareVectors(t, "testdata/references.json", referenceVectors(t))
}

func compareVectors(t *testing.T, path string, vectors object) {
	got, err := json.MarshalIndent(vectors, "", " ")
	if got = append(got, '\n'); err == nil && *update {
		err = os.WriteFile(path, got, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if want, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("Go no longer writes what %s records (%v)", path, err)
	}
}
