package control

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// readFormat1 reads what fd5eef8 saved, which gave every field by its position. Each voter
// converts its log entries alike, so the logs still match.
func readFormat1(b []byte) (savedState, error) {
	r := codec.NewReader(b)
	s := savedState{Name: r.Text(), Clock: time.Duration(r.Uint()), LogID: r.Uint()}
	s.Log = consensus.StoredLog{Term: r.Uint(), Vote: r.Uint(), Commit: r.Uint(), Base: readMark1(&r)}
	s.Log.Entries = codec.ReadList(&r, readEntry1)
	s.State = convertChange1(&r, r.Bytes())
	return s, r.Err()
}

func readMark1(r *codec.Reader) consensus.Mark {
	return consensus.Mark{Term: r.Uint(), Index: r.Uint()}
}

func readEntry1(r *codec.Reader) consensus.StoredEntry {
	e := consensus.StoredEntry{Term: r.Uint(), ChangesVoters: r.Bool(), Data: r.Bytes()}
	if !e.ChangesVoters {
		e.Data = convertChange1(r, e.Data)
		return e
	}
	var change pb.ConfChange
	err := proto.Unmarshal(e.Data, &change)
	if err == nil {
		change.Context = convertChange1(r, change.GetContext())
		e.Data, err = proto.Marshal(&change)
	}
	if err != nil {
		r.Fail()
	}
	return e
}

// convertChange1 makes outer fail if the change is malformed.
func convertChange1(outer *codec.Reader, change []byte) state.Change {
	if len(change) == 0 { // a leader's first entry
		return nil
	}
	r := new(codec.NewReader(change))
	d := state.Delta{
		From: r.Uint(), To: r.Uint(), Cluster: r.Fixed64(), Mark: readMark1(r),
		LastNode: readNodeID1(r), Gone: codec.ReadList(r, readNodeID1), Nodes: codec.ReadList(r, readNode1),
		ShardCount: uint16(r.Below(cluster.MaxShards + 1)), Settings: &cluster.Settings{Format: 1},
	}
	d.Shards = codec.ReadList(r, func(r *codec.Reader) state.ChangedShard { return readShard1(r, d.To) })
	d.NewRules = codec.ReadList(r, (*codec.Reader).Text)
	// That program noted among the event types that it had stored a large state.
	d.NewSeen = slices.DeleteFunc(codec.ReadList(r, (*codec.Reader).Text), func(name string) bool { return name == "release 4" })
	d.Drops = codec.ReadList(r, func(r *codec.Reader) cluster.StoredDrops {
		// This format has the time at which a filter was to end, which is after all its reports.
		return cluster.StoredDrops{ID: r.Uint(), Latest: time.Duration(r.Uint()), Filter: r.Bytes()}
	})
	if changed := r.Bool(); changed {
		d.Voters = codec.ReadList(r, func(r *codec.Reader) state.Voter {
			return state.Voter{ID: r.Uint(), Node: readNodeID1(r), Incarnation: r.Fixed64()}
		})
	}
	if changed := r.Bool(); changed {
		d.Puts = codec.ReadList(r, func(r *codec.Reader) state.Put { return state.Put{Request: r.Fixed64(), Version: r.Uint()} })
	}
	if r.Err() != nil || r.Len() > 0 {
		outer.Fail()
	}
	return d.Encode()
}

func readNodeID1(r *codec.Reader) cluster.NodeID { return cluster.NodeID(r.Below(math.MaxInt32)) }

func readNode1(r *codec.Reader) cluster.Node {
	return cluster.Node{
		ID: readNodeID1(r), Name: r.Text(), Addr: r.Text(), Incarnation: r.Fixed64(),
		State: cluster.NodeState(r.Byte()), Holds: r.Bool(), Voter: r.Bool(),
	}
}

// readShard1 gets the epoch as its distance from the state's index.
func readShard1(r *codec.Reader, index uint64) state.ChangedShard {
	return state.ChangedShard{
		Number: uint16(r.Below(cluster.MaxShards)),
		Shard: cluster.Shard{
			Epoch: index - r.Uint(), Mode: readMode1(r), Lost: r.Bool(),
			Members: codec.ReadList(r, readMember1), Former: codec.ReadList(r, readNodeID1),
			Resets: r.Uint(), ResetAt: time.Duration(r.Uint()),
		},
	}
}

func readMember1(r *codec.Reader) cluster.Member {
	node, flags := readNodeID1(r), r.Byte()
	return cluster.Member{Node: node, Wants: cluster.Level(flags & 3), Has: cluster.Level(flags >> 2 & 3), Stale: flags>>4 != 0}
}

// readMode1 takes a shard that was comparing its disks for a normal one, whose members' restart makes it compare them again.
func readMode1(r *codec.Reader) cluster.Mode {
	const compare = 2
	if mode := cluster.Mode(r.Byte()); mode != compare {
		return mode
	}
	return cluster.Normal
}
