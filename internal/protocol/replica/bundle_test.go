package replica

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

var bundleView = &cluster.View{Shards: make([]cluster.Shard, 1024)}

// randomWrite has each field zero, small or large, so that neighbours often agree.
func randomWrite(r *rand.Rand) (peerproto.Append, Entry) {
	number := func() uint64 { return []uint64{0, 0, 1, 300, r.Uint64() >> 24}[r.IntN(5)] }
	text := func() string { return strings.Repeat(string(rune('a'+r.IntN(2))), r.IntN(3)*r.IntN(50)) }
	h := Header{
		Version: r.Uint64(), Rules: number(), Host: cluster.NodeID(number() % 2000), Hops: number(), Flags: peerproto.Flags(number()),
		Deadline: time.Duration(number()) * time.Millisecond, Touched: time.Duration(number()) * time.Millisecond, LastVerdict: number(),
	}
	e := Entry{
		Epoch: number(), Op: Write, Key: string(cluster.AppendKey(nil, text(), text())), Header: h.Append(nil),
		Keep: int(number() % maxKeep), Data: []byte(text()), Verdicts: []byte(text()), Previous: number(),
	}
	commit := number()
	return peerproto.Append{Prev: commit + number(), Commit: commit}, e
}

func TestBundleGivesBackItsAppendsByteForByte(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var bundle Bundle
	var got Unbundled
	for range 500 {
		var messages [][]byte
		var places []peerproto.Place
		for range 1 + r.IntN(MaxBundled) {
			a, e := randomWrite(r)
			route := peerproto.Route{Shard: bundleView.ShardOf(e.Key), Epoch: e.Epoch}
			if !Fits(&e, route.Shard, bundleView) {
				t.Fatalf("%+v does not fit", e)
			}
			bundle.Add(&a, &e)
			messages, places = append(messages, e.Append(a.Append(nil, route))), append(places, peerproto.Place{Route: route, Index: a.Prev + 1})
		}
		in := codec.NewReader(bundle.Take()[1:])
		if got.Read(&in, bundleView); in.Err() != nil || !reflect.DeepEqual(got.Messages, messages) || !reflect.DeepEqual(got.Places, places) {
			t.Fatalf("%x at %v came back as %x at %v (%v)", messages, places, got.Messages, got.Places, in.Err())
		}
	}
}

func TestBundleDeclinesWhatItCannotGiveBack(t *testing.T) {
	key := string(cluster.AppendKey(nil, "parcel", "P1"))
	for name, e := range map[string]Entry{
		"an expiry":        {Op: Expire, Key: key},
		"a large state":    {Op: Write, Key: key, Data: make([]byte, maxBundledBytes)},
		"a malformed name": {Op: Write, Key: "\x09P1"},
	} {
		if Fits(&e, bundleView.ShardOf(e.Key), bundleView) {
			t.Errorf("%s fits", name)
		}
	}
	if Fits(&Entry{Op: Write, Key: key}, bundleView.ShardOf(key)+1, bundleView) {
		t.Error("a key of another shard fits")
	}
}

func TestCutBundleIsRefusedOrKeepsWholeEntries(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var bundle Bundle
	for range 8 {
		a, e := randomWrite(r)
		bundle.Add(&a, &e)
	}
	message := bundle.Take()[1:]
	var whole, cut Unbundled
	in := codec.NewReader(message)
	whole.Read(&in, bundleView)
	for n := range message {
		in := codec.NewReader(message[:n])
		cut.Read(&in, bundleView)
		for i, m := range cut.Messages {
			if in.Err() == nil && !bytes.Equal(m, whole.Messages[i]) {
				t.Fatalf("cut at %d, entry %d became %x", n, i, m)
			}
		}
	}
}
