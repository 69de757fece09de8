package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/verify/sim"
)

// version numbers commits and delegations as they appear.
func (s *scene) version(id uint64) string {
	if s.versions[id] == "" {
		s.versions[id] = fmt.Sprint("v", len(s.versions))
	}
	return s.versions[id]
}

func keyOf(name string) string {
	_, key := cluster.SplitKey(name)
	return key
}

func when(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}

// intercept gives a shard's answers to the script's hosts in place of their nodes.
func (s *scene) intercept(from, to *sim.Node, message []byte) bool {
	h := s.hostAt(to)
	answers := []peerproto.Kind{peerproto.KindGrant, peerproto.KindMoved, peerproto.KindDone, peerproto.KindFound, peerproto.KindRedirect}
	if h == nil || !slices.Contains(answers, message[0]) {
		return false
	}
	message = bytes.Clone(message)
	h.heard = append(h.heard, func() string { return s.names[from] + ">" + s.names[to] + " " + h.hear(message) })
	return true
}

func (h *host) hear(message []byte) string {
	switch r := new(codec.NewReader(message[1:])); message[0] {
	case peerproto.KindGrant:
		var m peerproto.Grant
		m.Read(r)
		h.copies[m.Key] = &m
		text := when(m.Refused != 0, "refuses "+h.version(m.Refused)+", ") + fmt.Sprintf("grants %s %s, rules %d", keyOf(m.Key), h.version(m.Version), m.Rules)
		for _, d := range m.Delegations {
			text += ", with delegation " + h.version(d.ID)
		}
		return text
	case peerproto.KindMoved:
		var m peerproto.Moved
		if m.Read(r); m.Invites != 0 {
			return when(m.Version != 0, "refuses "+h.version(m.Version)+", ") + "invites a delegation for " + keyOf(m.Key)
		}
		return "recalls " + keyOf(m.Key) + " " + h.version(m.Version)
	case peerproto.KindDone:
		var m peerproto.Done
		m.Read(r)
		return "done " + h.version(m.Version) + when(m.LastHost != 0, ", last host "+h.nameOfNode(m.LastHost)) +
			when(m.Wanted, ", wanted elsewhere") + when(m.Conflicts != 0, ", in conflict")
	case peerproto.KindFound:
		var m peerproto.Found
		if m.Read(r); m.Status == "" {
			return "finds nothing"
		}
		return fmt.Sprintf("finds it %s, events %d", m.Status, m.Events)
	default:
		var m peerproto.Redirect
		m.Read(r)
		return "redirects to " + h.nameOfNode(m.Leader)
	}
}

func (s *scene) nameOfNode(id cluster.NodeID) string {
	if id == 0 {
		return "nobody"
	}
	return s.names[s.Node(id)]
}

// rows describes a member's monitors, verdicts and tombstones.
func (s *scene) rows(n *sim.Node) (rows []string) {
	tables := n.Tables(0)
	for name, rec := range tables.Monitors("") {
		row := fmt.Sprintf("monitor %s %s, host %s, hops %d", keyOf(name), s.version(rec.Version), s.nameOfNode(rec.Host), rec.Hops)
		for bit, flag := range []string{"ended", "open", "marked", "reborn", "expired"} {
			row += when(rec.Flags>>bit&1 != 0, ", "+flag)
		}
		row += when(rec.Deadline != 0 && rec.Deadline < time.Second, ", due at once")
		row += when(rec.Deadline >= time.Second, fmt.Sprint(", due in ", (rec.Deadline-rec.Touched).Round(time.Second)))
		rows = append(rows, row+when(len(rec.State) == 0, ", no state"))
	}
	for b := range tables.Batches(0) {
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			rows = append(rows, fmt.Sprintf("verdict %s %s %s", v.Key, v.Rule, v.Outcome)+when(v.Outcome == verdict.Inconclusive, " "+v.Reason.String())+
				when(v.Resolution != "", ", "+v.Resolution.Unpack().As))
		}
	}
	for _, tombstone := range tables.Tombstones(replica.Fingerprint{}) {
		rows = append(rows, "tombstone"+when(tombstone.Marked, ", marked"))
	}
	return rows
}

// changes compares the leader's tables with those after the last command. A verdict that is stored twice shows twice.
func (s *scene) changes() (lines []string) {
	if s.leader.Core == nil {
		return nil
	}
	gone, added := s.stored, []string{}
	s.stored = s.rows(s.leader)
	for _, row := range s.stored {
		if i := slices.Index(gone, row); i >= 0 {
			gone = slices.Delete(gone, i, i+1)
		} else {
			added = append(added, "+ "+row)
		}
	}
	for _, row := range gone {
		lines = append(lines, "- "+row)
	}
	return append(lines, added...)
}
