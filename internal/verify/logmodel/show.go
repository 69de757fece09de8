package logmodel

import (
	"fmt"
	"strconv"
	"strings"

	"rove.example/rove/internal/model/cluster"
)

// RoleName is the word for a member that wants a level.
func RoleName(role cluster.Level) string { return [...]string{"spare", "witness", "holder"}[role] }

func levelName(level cluster.Level) string { return [...]string{"nothing", "keys", "states"}[level] }

func (w *World) showPlacements() string {
	var all []string
	for i := range w.view.Shards {
		all = append(all, showShard(&w.view.Shards[i]))
	}
	return strings.Join(all, " | ")
}

// showShard puts a placement into words. A question mark follows an acceptor that has restarted.
func showShard(s *cluster.Shard) string {
	text := "epoch " + strconv.FormatUint(s.Epoch, 10)
	for _, m := range s.Members {
		text += ", " + strconv.Itoa(int(m.Node)) + " " + RoleName(m.Wants)
		if m.Has != m.Wants {
			text += " with " + levelName(m.Has)
		}
		if m.Away {
			text += " away"
		} else if m.Stale {
			text += " stale"
		}
	}
	for _, past := range s.Past {
		text += "; past: " + strconv.Itoa(past.Quorum) + " of"
		for _, a := range past.Acceptors {
			text += " " + strconv.Itoa(int(a.Node))
			if a.Replaced {
				text += "!"
			} else if a.Restarted {
				text += "?"
			}
		}
	}
	if s.Lost {
		text += "; lost"
	}
	if s.Mode == cluster.Force {
		text += "; comparing disks"
	}
	if s.Resumed.Epoch != 0 {
		text += fmt.Sprintf("; resumed after %d", s.Resumed.Index)
	}
	return text
}

func (p *seat) showStatus() {
	if p.group == nil {
		p.world.tracef("%d has no log", p.id)
		return
	}
	state, at := [...]string{"following", "campaigning", "elected", "behind", "leading"}[p.group.State()], p.position()
	p.world.tracef("%d %s in %v, log to %d@%v, applied %d, tables have %s", p.id, state, p.group.Ballot(), at.End, at.Last, at.Applied, levelName(p.level))
}
