package shard

import (
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// See journal/closing-an-incident.md for all of this file.

// resolve answers once the verdicts' resolutions are as safe as a published verdict.
func (h *home) resolve(a asker, m *peerproto.Resolve) {
	wanted := h.dated(verdict.Resolution{As: m.As, Note: m.Note})
	var list replica.Resolutions
	for _, v := range m.Verdicts {
		wanted.Revision = v.Revision + 1
		list = list.Add(v.Index, v.ID, wanted.Pack())
	}
	h.propose(&replica.Entry{Op: replica.Resolve, Data: list})
	index := h.replica.End()
	h.finishErrand(a, func() []byte {
		answer := peerproto.Resolved{Again: !h.mayShow(index)}
		for index, byID := range list.ByBatch() {
			b := h.replica.Batch(index)
			for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
				switch has, id := v.Resolution.Unpack(), v.BinaryID(); {
				case v.Outcome == verdict.Satisfied || byID[id] == "":
				case has.Says(&wanted):
					answer.Stored++
				default:
					answer.Overtaken = append(answer.Overtaken, request.Located{Shard: h.Shard, Index: index, ID: id, Revision: has.Revision})
				}
			}
		}
		return answer.Append(nil)
	})
}

func (h *home) dated(r verdict.Resolution) verdict.Resolution {
	r.At, r.UnixMilli = h.env.Now, max(h.env.Wall().UnixMilli(), 0)
	return r
}

// resolveLate is due before the write of a commit whose state no longer has these instances. That may have their verdicts.
func (h *home) resolveLate(c *peerproto.Commit, rec *replica.Record, answered []verdict.Instance) {
	if len(answered) == 0 {
		return
	}
	late, byInstance := new(h.dated(verdict.Resolution{As: verdict.Late})).Pack(), map[verdict.Instance]verdict.PackedResolution{}
	for _, in := range answered {
		byInstance[in] = late
	}
	var verdicts []byte
	for v := range peerproto.Verdicts(c.Key, c.Verdicts) {
		v.Resolution = byInstance[v.Instance]
		verdicts = verdict.AppendBinary(verdicts, &v)
		delete(byInstance, v.Instance)
	}
	c.Verdicts = verdicts
	h.resolveInChain(rec.LastVerdict, byInstance, verdict.Overdue)
}

// reclaimResolutions takes those of a returning disk, where they are the later ones. The reset is a new cause for each "*" verdict.
func (h *home) reclaimResolutions(s *peerproto.Stray) {
	for _, batch := range s.Batches {
		byInstance := map[verdict.Instance]verdict.PackedResolution{}
		for v := range peerproto.Verdicts(s.Key, batch) {
			if v.Resolution != "" && v.Rule != verdict.Monitor {
				byInstance[v.Instance] = v.Resolution
			}
		}
		if len(byInstance) > 0 {
			h.resolveInChain(h.replica.Latest(s.Key).LastVerdict, byInstance, verdict.Unknown)
		}
	}
}

// resolveInChain resolves some of a monitor's verdicts, if they have a reason. Unknown stands for any.
func (h *home) resolveInChain(newest uint64, byInstance map[verdict.Instance]verdict.PackedResolution, reason verdict.Reason) {
	var list replica.Resolutions
	for b := range h.replica.Chain(newest) {
		if len(byInstance) == 0 {
			break
		}
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			if next := byInstance[v.Instance]; next != "" && v.Resolution.Then(next) != v.Resolution && (reason == verdict.Unknown || v.Reason == reason) {
				list = list.Add(b.Index, v.BinaryID(), next)
			}
			delete(byInstance, v.Instance)
		}
	}
	if len(list) > 0 {
		h.propose(&replica.Entry{Op: replica.Resolve, Data: list})
	}
}
