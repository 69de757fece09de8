package migrate

import (
	"fmt"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// The tables that the steps touch. All but the indexes have a row for each shard, under its number.
const (
	maxShards = 4096

	savedSpace1     disk.Space = 1
	indexedSpace1   disk.Space = 2 + 2*maxShards
	firstIndexSpace            = indexedSpace1 + 1
	savedSpace                 = firstIndexSpace + 2*maxShards
	logSpace                   = savedSpace + 1
)

// The records of format 1 were messages. Each began with one of these kinds, a shard and an epoch.
const append1, copy1, states1, assume1, drop1 = 3, 5, 10, 14, 15

// From format 2 on, a record is a log's or a replica's, and then has a kind.
const (
	logTag, replicaTag = 65, 64

	logEntries, logJoin, logRestart, logJump, logDrop = 1, 2, 3, 4, 5
	replicaChunk, replicaStates, replicaAssume        = 1, 2, 3

	noRole, holder = 0, 2
)

// log1 follows a shard's log through the records of format 1, whose effect depended on it.
type log1 struct {
	shard   int
	joined  bool
	started uint64 // the last epoch whose start it has
	applied uint64
	epochs  []uint64 // of the entries from applied on
	out     *[][]byte
}

// separateLogs is a step to format 2. Format 1 kept a log's uncommitted entries with the tables' fields, each behind the epoch that made it.
func separateLogs(d *Disk) error {
	old, logs := d.WAL, map[int]*log1{}
	d.WAL = nil
	logOf := func(shard int) *log1 {
		if logs[shard] == nil {
			logs[shard] = &log1{shard: shard, epochs: []uint64{0}, out: &d.WAL}
		}
		return logs[shard]
	}
	for key, value := range d.Rows(savedSpace1) {
		shard, err := strconv.Atoi(key)
		if err == nil {
			err = logOf(shard).separate(d, key, value)
		}
		if err != nil {
			return fmt.Errorf("reading the position of shard %s: %w", key, err)
		}
	}
	d.Clear(savedSpace1)
	d.Clear(indexedSpace1)
	for _, record := range old {
		switch in := codec.NewReader(record); in.Byte() {
		case append1, copy1, states1, assume1, drop1:
			l := logOf(in.Below(maxShards))
			if l.translate(record[0], in.Uint(), &in); in.Err() != nil {
				return fmt.Errorf("a record of shard %d: %w", l.shard, in.Err())
			}
		default:
			d.WAL = append(d.WAL, record)
		}
	}
	return nil
}

func (l *log1) separate(d *Disk, key string, saved []byte) error {
	in := codec.NewReader(saved)
	l.joined, l.started, l.applied, l.epochs[0] = true, in.Uint(), in.Uint(), in.Uint()
	fields := codec.Uint(codec.Uint([]byte{0}, in.Uint()), in.Uint()) // no origin, the last verdict and the last that expired
	fields = append(fields, in.Byte(), in.Byte(), 0, 0)               // what it wants and has, no copy's cursor and no index
	in.Bytes()
	d.Put(savedSpace, key, fields)

	log := codec.Uint(codec.Uint(codec.Uint(nil, l.applied), l.applied), l.applied)
	log = appendBallot(codec.Uint(append(log, 0, 1), l.applied), l.epochs[0]) // no pages, and one term
	d.Put(logSpace, key, l.appendEntries(log, &in, 0))
	return in.Err()
}

func appendBallot(b []byte, epoch uint64) []byte { return append(codec.Uint(b, epoch), 0) }

func (l *log1) end() uint64 { return l.applied + uint64(len(l.epochs)) - 1 }

// appendEntries adds all but the first few to the log, and encodes those as a batch.
func (l *log1) appendEntries(b []byte, in *codec.Reader, skip uint64) []byte {
	const barrier, maxOp = 0, 2
	for n := uint64(0); in.Len() > 0; n++ {
		epoch, entry := in.Uint(), in.Rest()
		if in.Below(maxOp+1) != barrier {
			if _, _, _, verdicts := in.Bytes(), in.Uint(), in.Bytes(), in.Bytes(); len(verdicts) > 0 {
				in.Uint() // the monitor's batch before
			}
		}
		if n < skip {
			continue
		}
		if epoch != l.epochs[len(l.epochs)-1] {
			b = appendBallot(append(b, 0), epoch)
		}
		entry, l.epochs = entry[:len(entry)-in.Len()], append(l.epochs, epoch)
		b = append(codec.Uint(b, len(entry)+1), entry...)
	}
	return b
}

func (l *log1) commit(index uint64) {
	if index = min(index, l.end()); index > l.applied {
		l.applied, l.epochs = index, l.epochs[index-l.applied:]
	}
}

// begin starts a record of the log, which first applies and trims all that is committed.
func (l *log1) begin(kind byte) []byte {
	return append(codec.Uint(codec.Uint([]byte{logTag, kind}, l.shard), l.applied), 0)
}

func (l *log1) beginEntries() []byte {
	return appendBallot(codec.Uint(l.begin(logEntries), l.end()), l.epochs[len(l.epochs)-1])
}

func (l *log1) write(record []byte) { *l.out = append(*l.out, record) }

func (l *log1) writeReplica(kind byte, rest ...byte) {
	l.write(append(append(codec.Uint([]byte{replicaTag}, l.shard), kind), rest...))
}

// restart empties the log. logRestart empties the tables too, and logJump takes them to have the entry.
func (l *log1) restart(kind byte, index, epoch uint64) {
	l.write(appendBallot(codec.Uint(l.begin(kind), index), epoch))
	l.applied, l.epochs = index, []uint64{epoch}
}

func (l *log1) join(role byte) {
	l.write(append(l.begin(logJoin), role, 0))
	l.joined = true
}

func (l *log1) translate(kind byte, epoch uint64, in *codec.Reader) {
	switch kind {
	case append1:
		l.translateAppend(epoch, in)
	case copy1:
		l.commit(in.Uint())
		l.write(l.beginEntries())
		in.Bytes()                                                       // where it began
		l.writeReplica(replicaChunk, append([]byte{0}, in.Rest()...)...) // it is of no one key
	case states1:
		in.Uint() // the question that it answered
		l.writeReplica(replicaStates, in.Rest()...)
	case assume1:
		if !l.joined {
			l.join(holder)
		}
		l.writeReplica(replicaAssume, 0)
		if jumpTo := in.Uint(); jumpTo > l.end() {
			l.commit(l.end())
			l.restart(logJump, jumpTo, 0)
		}
	case drop1:
		l.write(l.begin(logDrop))
		*l = log1{shard: l.shard, epochs: []uint64{0}, out: l.out}
	}
}

// translateAppend takes entries. The first of an epoch had a role, and replaced all that followed prev.
func (l *log1) translateAppend(epoch uint64, in *codec.Reader) {
	prev := in.Uint()
	commit, role := prev-in.Uint(), in.Byte()
	if role != noRole {
		if prevEpoch := in.Uint(); epoch > l.started {
			if l.applied >= prev || prev <= l.end() && l.epochs[prev-l.applied] == prevEpoch {
				l.commit(prev)
				l.restart(logJump, l.applied, l.epochs[0])
			} else {
				l.restart(logRestart, prev, prevEpoch)
			}
			l.started = epoch
			l.join(role)
		}
	}
	if prev > l.end() {
		in.Fail()
		return
	}
	l.commit(commit)
	l.write(l.appendEntries(l.beginEntries(), in, l.end()-prev))
}
