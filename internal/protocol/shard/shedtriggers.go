package shard

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A long key's verdicts expire while it lives, and their ids must never come again, even if it loses its state.
// So they leave numbers in the headers of rows, which the witness has too:
//   - a source's is its last trigger whose verdict has expired, among those that show that all before them had arrived,
//   - the other triggers have a bit each for each rule, since one in a gap between them is still owed its verdicts,
//   - a rule's counts its verdicts with no trigger that have,
//   - and an instance has one if its monitor may have had no room to remember its trigger.

// eraName and instanceName name the last two. They are not UTF-8, as a source is.
func eraName(rule string) string { return "\xfe" + rule }

func instanceName(v *verdict.Verdict) string {
	return string(codec.Uint(codec.Bytes([]byte{0xfd}, v.Rule), v.Trigger.Seq)) + v.Trigger.Source
}

// gapBit returns the place of an instance's bit.
func gapBit(v *verdict.Verdict) (name string, bit uint64) {
	return string(codec.Uint(codec.Bytes([]byte(gapPrefix), v.Rule), v.Trigger.Seq/64)) + v.Trigger.Source, 1 << (v.Trigger.Seq % 64)
}

const gapPrefix = "\xfa"

// mayFollowGap reports whether a verdict's trigger may never have been ready.
func mayFollowGap(v *verdict.Verdict) bool {
	return v.Trigger.Seq > 0 && (v.Reason == verdict.MissingEvent || v.Reason == verdict.Dropped) || hadNoRoom(v)
}

// shedNumbers has some of them by name.
type shedNumbers map[string]uint64

func (s shedNumbers) add(v *verdict.Verdict, forgetful bool) {
	if mayFollowGap(v) {
		name, bit := gapBit(v)
		s[name] |= bit
		return
	}
	if v.Trigger.Seq > s[v.Trigger.Source] {
		s[own(v.Trigger.Source)] = v.Trigger.Seq
	}
	if forgetful && hadNoRoom(v) {
		s[instanceName(v)] = 1
	}
}

func hadNoRoom(v *verdict.Verdict) bool {
	return v.Trigger.Seq > 0 && strings.HasPrefix(v.Message, monitor.NoRoom)
}

// shedNumber returns a key's number, or 0.
func (h *home) shedNumber(key, name string) uint64 {
	row := monitor.JudgedRowKey(name)
	return h.replica.Latest(new(replica.PiecesOf(key)).RowPrefix() + string(row[:])).Hops
}

// noteShed raises some. That is due before their verdicts are deleted.
func (h *home) noteShed(key string, numbers shedNumbers) {
	prefix := new(replica.PiecesOf(key)).RowPrefix()
	for _, name := range slices.Sorted(maps.Keys(numbers)) {
		n, had := numbers[name], h.shedNumber(key, name)
		if strings.HasPrefix(name, gapPrefix) {
			n |= had
		}
		if n > had {
			row := peerproto.Row{Key: monitor.JudgedRowKey(name), Bytes: codec.Uint(nil, n)}
			h.writeRow(prefix, replica.RowWrite{Row: row, At: h.env.Now, Number: n})
		}
		h.set.sweepBudget -= replica.LookupCost
	}
}

// withoutShed returns the verdicts whose instances can't have lost one to age.
func (h *home) withoutShed(key string, reborn bool, verdicts []byte) (kept []byte) {
	for v := range peerproto.Verdicts(key, verdicts) {
		if v.Trigger.Seq == 0 || !h.mayBeShed(key, reborn, &v) {
			kept = verdict.AppendBinary(kept, &v)
		}
	}
	return kept
}

func (h *home) mayBeShed(key string, reborn bool, v *verdict.Verdict) bool {
	if name, bit := gapBit(v); h.shedNumber(key, name)&bit != 0 {
		return true
	}
	if v.Trigger.Seq > h.shedNumber(key, v.Trigger.Source) {
		return false
	}
	if reborn {
		if from := h.shedNumber(key, knownFromName(h.shedNumber(key, rebirthName), v.Trigger.Source)); from == 0 || v.Trigger.Seq < from {
			return true
		}
	}
	return h.shedNumber(key, instanceName(v)) > 0
}

// A reborn monitor does know the verdicts that it has given since, so their expiry must not cost an earlier trigger that is still open its own.
// rebirthName has a log index that is not before its latest loss, and knownFromName a source's first seq past those that it may have forgotten then.
const rebirthName = "\xfb"

func knownFromName(rebirth uint64, source string) string {
	return string(codec.Uint([]byte(rebirthName), rebirth)) + source
}

func (h *home) noteRebirth(key string) { h.noteShed(key, shedNumbers{rebirthName: h.replica.End()}) }

// noteKnown is due before noteShed for a stretch that ends at the index newest.
func (h *home) noteKnown(key string, newest uint64, numbers shedNumbers) {
	rebirth, known := h.shedNumber(key, rebirthName), shedNumbers{}
	if rebirth == 0 || newest <= rebirth {
		return
	}
	for _, source := range slices.Sorted(maps.Keys(numbers)) {
		if name := knownFromName(rebirth, source); !strings.HasPrefix(source, gapPrefix) && h.shedNumber(key, name) == 0 {
			known[name] = h.shedNumber(key, source) + 1
		}
	}
	h.noteShed(key, known)
}

// endEras is due before some rules may give further verdicts with no trigger.
func (h *home) endEras(key string, rules []string) {
	eras := shedNumbers{}
	for _, rule := range rules {
		eras[eraName(rule)] = h.shedNumber(key, eraName(rule)) + 1
	}
	h.noteShed(key, eras)
}

// inEras gives the verdicts with no trigger the identities that set them apart from those that have expired.
func (h *home) inEras(key string, verdicts []byte, header *replica.Header) (numbered []byte) {
	if header.Eras == 0 {
		return verdicts
	}
	for v := range peerproto.Verdicts(key, verdicts) {
		if v.Rule == verdict.Monitor {
			v.Expiry = cmp.Or(header.MarkEra(), v.Expiry)
		} else if v.Trigger.Seq == 0 && v.Expiry == 0 {
			v.Expiry = h.shedNumber(key, eraName(v.Rule))
		}
		numbered = verdict.AppendBinary(numbered, &v)
	}
	return numbered
}
