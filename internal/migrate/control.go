package migrate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/base/codec"
)

// controlKind begins the record of the control group's saved state, and is its key in table 0. The state follows its format, and has a checksum.
const controlKind, checksumBytes = 39, 4

// tagControlFields is a step to format 2. Format 1 gave every field of the control group's state by its position, and later ones use protobuf's numbers.
// Each voter converts its log entries alike, so the logs still match.
func tagControlFields(d *Disk) error {
	key := string(rune(controlKind))
	saved, err := tagSaved(d.Get(0, key))
	d.Put(0, key, saved)
	for i, record := range d.WAL {
		if err == nil && len(record) > 0 && record[0] == controlKind {
			saved, err = tagSaved(record[1:])
			d.WAL[i] = append([]byte{controlKind}, saved...)
		}
	}
	if err != nil {
		return fmt.Errorf("reading the control group's state: %w", err)
	}
	return nil
}

func tagSaved(b []byte) ([]byte, error) {
	end := len(b) - checksumBytes
	if end < 1 || b[0] != 1 {
		return b, nil
	} else if binary.LittleEndian.Uint32(b[end:]) != uint32(xxhash.Sum64(b[:end])) {
		return nil, errors.New("damaged: the checksum does not match")
	}
	r := new(codec.NewReader(b[1:end]))
	saved := message{2}.bytes(1, r.Bytes()).uint(2, r.Uint()).uint(3, r.Uint()) // its name, its clock and its id in Raft
	log := message{}.uint(1, r.Uint()).uint(2, r.Uint()).uint(3, r.Uint())      // term, vote and commit
	saved = saved.bytes(4, log.bytes(4, mark(r)).list(5, r, entry)).bytes(5, change(r, r.Bytes()))
	return codec.Fixed32(saved, uint32(xxhash.Sum64(saved))), r.Err()
}

// message is fields in protobuf's wire format.
type message []byte

func (m message) uint(field protowire.Number, value uint64) message {
	if value == 0 {
		return m
	}
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

func (m message) bytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

// list converts a count, and so many items.
func (m message) list(field protowire.Number, r *codec.Reader, item func(*codec.Reader) []byte) message {
	for range r.Count() {
		m = m.bytes(field, item(r))
	}
	return m
}

func (m message) nodeIDs(field protowire.Number, r *codec.Reader) message {
	for range r.Count() {
		m = m.uint(field, r.Uint())
	}
	return m
}

// mark has a term and an index.
func mark(r *codec.Reader) []byte { return message{}.uint(1, r.Uint()).uint(2, r.Uint()) }

func entry(r *codec.Reader) []byte {
	term, changesVoters, data := r.Uint(), r.Uint(), r.Bytes()
	if changesVoters == 0 {
		return message{}.uint(1, term).bytes(3, change(r, data))
	}
	var voters pb.ConfChange
	err := proto.Unmarshal(data, &voters)
	if err == nil {
		voters.Context = change(r, voters.GetContext())
		data, err = proto.Marshal(&voters)
	}
	if err != nil {
		r.Fail()
	}
	return message{}.uint(1, term).uint(2, 1).bytes(3, data)
}

// change converts a state.Change, and makes outer fail if that is malformed.
func change(outer *codec.Reader, b []byte) []byte {
	if len(b) == 0 { // a leader's first entry
		return nil
	}
	r := new(codec.NewReader(b))
	from, to := r.Uint(), r.Uint()
	m := message{}.uint(1, from).uint(2, to).uint(3, r.Fixed64()).bytes(4, mark(r)) // the cluster's id
	m = m.uint(5, r.Uint()).nodeIDs(6, r).list(7, r, node)                          // the last node, those that are gone, and those that are new
	m = m.uint(8, r.Uint()).list(9, r, func(r *codec.Reader) []byte { return shard(r, to) })
	m = m.list(10, r, (*codec.Reader).Bytes) // the rules
	// That program noted among the event types that it had stored a large state.
	for _, seen := range slices.DeleteFunc(codec.ReadList(r, (*codec.Reader).Text), func(name string) bool { return name == "release 4" }) {
		m = m.bytes(11, []byte(seen))
	}
	if m = m.list(12, r, drops); r.Bool() {
		m = m.list(13, r, voter)
	}
	if r.Bool() {
		m = m.list(14, r, put)
	}
	if r.Err() != nil || r.Len() > 0 {
		outer.Fail()
	}
	return m.bytes(15, message{}.uint(1, 1)) // the settings have the format
}

// node has an id, a name, an address, an incarnation, a state, and whether it holds shards and votes.
func node(r *codec.Reader) []byte {
	return message{}.uint(1, r.Uint()).bytes(2, r.Bytes()).bytes(3, r.Bytes()).uint(4, r.Fixed64()).uint(5, r.Uint()).uint(6, r.Uint()).uint(7, r.Uint())
}

// shard gets the epoch as its distance from the state's index.
func shard(r *codec.Reader, index uint64) []byte {
	const normal, comparing = 0, 2
	number, epoch, mode := r.Uint(), index-r.Uint(), r.Uint()
	if mode == comparing { // its members' restart makes it compare their disks again
		mode = normal
	}
	m := message{}.uint(1, epoch).uint(2, mode).uint(5, r.Uint()).list(3, r, member).nodeIDs(4, r) // whether it is lost, and the former members
	return message{}.uint(1, number).bytes(2, m.uint(6, r.Uint()).uint(7, r.Uint()))               // its resets, and the time of the last
}

// member has a node, what it wants and has, and whether it is stale.
func member(r *codec.Reader) []byte {
	id, flags := r.Uint(), uint64(r.Byte())
	return message{}.uint(1, id).uint(2, flags&3).uint(3, flags>>2&3).uint(4, min(flags>>4, 1))
}

// drops has an id, the time at which the filter was to end, which is after all its reports, and the filter.
func drops(r *codec.Reader) []byte {
	return message{}.uint(1, r.Uint()).uint(3, r.Uint()).bytes(2, r.Bytes())
}

// voter has an id in Raft, a node and an incarnation.
func voter(r *codec.Reader) []byte {
	return message{}.uint(1, r.Uint()).uint(2, r.Uint()).uint(3, r.Fixed64())
}

// put has a request, and the version of the rules that it made.
func put(r *codec.Reader) []byte { return message{}.uint(1, r.Fixed64()).uint(2, r.Uint()) }
