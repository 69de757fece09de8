package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// The tables.
const (
	states disk.Space = iota
	verdictLog
)

// No deadline ever fires, so the monitors' clock can stand still.
const now, pendingTimeout = time.Second, 30 * time.Second

// keeper folds events into stored monitors, and describes the changes for a backup.
type keeper struct {
	rules  *rules.Set
	disk   disk.Disk
	loaded []byte
	// copyEvents makes the changes the raw events, which the backup folds too.
	// Otherwise they are the changed ends of the states, as in rove.
	copyEvents bool

	monitor           monitor.Monitor
	event             event.Event
	after             []event.ID
	name              []byte
	changes, verdicts []byte
}

// fold reads an event, and stores its monitor's next state. The first keep bytes have not changed.
func (k *keeper) fold(r *codec.Reader) (state []byte, keep int, verdicts []verdict.Verdict, err error) {
	e, digest := &k.event, r.Fixed64()
	k.after = clientproto.ReadEvent(r, e, k.after[:0])
	if r.Err() != nil {
		return nil, 0, nil, r.Err()
	}
	e.Digest, k.name = digest, cluster.AppendKey(k.name[:0], e.Entity, e.Key)
	k.loaded = append(k.loaded[:0], k.disk.Get(states, codec.View(k.name))...) // the verdicts may refer to it after Put
	if err := k.monitor.Load(k.rules.Entity(e.Entity), e.Key, k.loaded); err != nil {
		return nil, 0, nil, err
	}
	if k.monitor.Fold(e, now, pendingTimeout) == monitor.Conflict {
		return nil, 0, nil, errors.New("the workload has no conflicts, yet here is one")
	}
	state, keep = k.monitor.State()
	state = bytes.Clone(state)
	k.disk.Put(states, codec.View(k.name), state)
	return state, keep, k.monitor.Verdicts(), nil
}

// take folds an event as its key's home.
func (k *keeper) take(r *codec.Reader) error {
	raw := r.Rest()
	state, keep, verdicts, err := k.fold(r)
	for i := range verdicts {
		k.verdicts = verdict.AppendBinary(codec.Bytes(k.verdicts, k.name), &verdicts[i])
	}
	if k.copyEvents {
		k.changes = append(k.changes, raw[:len(raw)-r.Len()]...)
	} else {
		k.changes = codec.Bytes(codec.Uint(codec.Bytes(k.changes, k.name), keep), state[keep:])
	}
	return err
}

// drain returns what take has gathered. The changes are valid until the next call of take.
func (k *keeper) drain() (changes, verdicts []byte) {
	changes, verdicts = k.changes, k.verdicts
	k.changes, k.verdicts = changes[:0], nil
	return changes, verdicts
}

// apply makes a home's changes, as its backup.
func (k *keeper) apply(changes []byte) error {
	r := codec.NewReader(changes)
	for r.Len() > 0 && r.Err() == nil {
		if k.copyEvents {
			if _, _, _, err := k.fold(&r); err != nil {
				return err
			}
			continue
		}
		name := r.View()
		old := k.disk.Get(states, name)
		k.disk.Put(states, name, slices.Concat(old[:r.Below(len(old)+1)], r.Bytes()))
	}
	return r.Err()
}

// keepVerdicts stores one round's verdicts, on each of the three nodes that hold them.
func (k *keeper) keepVerdicts(home int, round uint64, verdicts []byte) {
	if len(verdicts) > 0 {
		k.disk.Put(verdictLog, string(binary.BigEndian.AppendUint64([]byte{byte(home)}, round)), bytes.Clone(verdicts))
	}
}
