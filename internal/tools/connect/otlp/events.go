package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/replay"
)

// maxLinks is as many as SDKs keep of a span.
const maxLinks = 128

const maxService = 120

// skeleton is all of a span that leaves its connector for another.
type skeleton struct {
	replay.Skeleton
	Events []placed `json:"events,omitempty"`
	// Service begins the sources of those events, so that their verdicts name it.
	Service string `json:"service,omitempty"`
}

// placed says that a span has an event.
type placed struct {
	Entity string `json:"entity"`
	Key    string `json:"key"`
	End    bool   `json:"end,omitempty"`
}

// count returns how many such events the span has, which is the latest one's seq.
func (k *skeleton) count(p placed) (n uint64) {
	for _, other := range k.Events {
		if other == p {
			n++
		}
	}
	return n
}

// fingerprint tells spans with one id apart, and a server's from its client's for certain.
func (k *skeleton) fingerprint() uint64 {
	bits := xxhash.Sum64(fmt.Append(nil, k.From, k.To)) & fingerprintBits &^ serverBit
	if k.Kind == "server" {
		bits |= serverBit
	}
	return bits
}

func (k *skeleton) source(end bool) string {
	source := k.Service + "/" + k.Trace + "/" + k.Span
	if end {
		return source + ".end"
	}
	return source
}

// serviceOf returns a name that JSON keeps as it is, and that has no # to make its sources pass for a client's.
func serviceOf(span replay.LiveSpan) string {
	name := cmp.Or(span.Service(), "unnamed")
	return strings.ToValidUTF8(strings.ReplaceAll(name[:min(len(name), maxService)], "#", "_"), "_")
}

// translate gives add a span's events, with their times. All of an event follows from its span alone, so a span that is exported again gives repeats.
func (s *Source) translate(m *mapping.Mapper, span replay.LiveSpan, add func(*event.Event, time.Time)) (k *skeleton, failure error) {
	if err := span.Unreadable(); err != nil {
		return nil, err
	}
	k = &skeleton{Skeleton: span.Skeleton()}
	if !k.Valid() {
		return nil, errors.New("the trace's id must have 32 hexadecimal digits, and the span's 16")
	}
	k.Sync, k.Links = slices.Contains(s.sync, span.Service()), k.Links[:min(len(k.Links), maxLinks)]
	inputs := inputsOf(span)
	for i, entries := range s.entries {
		at := replay.Moment{Trace: k.Trace, Span: k.Span, End: i == 1}
		for _, entry := range entries {
			var e event.Event
			found, err := m.Apply(entry, inputs, &e)
			if failure = cmp.Or(failure, err); !found {
				continue
			}
			p := placed{e.Entity, strings.Clone(e.Key), at.End}
			k.Service = serviceOf(span)
			if e.ID = (event.ID{Source: k.source(at.End), Seq: k.count(p) + 1}); !e.Dropped {
				e.After, e.Unsure = []event.ID{s.peers.reference(s.aliases.of(&e), k.Trace, callOf(at)|k.fingerprint(), markBefore)}, true
			}
			if found, err = mapping.Seal(&e); found {
				k.Events = append(k.Events, p)
				add(&e, span.TimeOf(at))
			}
			failure = cmp.Or(failure, err)
		}
	}
	return k, failure
}

func inputsOf(span replay.LiveSpan) rules.Inputs {
	fields, attrs := sync.OnceValue(span.Fields), sync.OnceValue(span.Attrs)
	return func(name string) []byte {
		if name == "span" {
			return fields()
		}
		return attrs()
	}
}
