package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/replica"
)

// The keeper's catalog has a record for each event type that has been seen, and one whose value changes with each new type.
const seenPrefix, seenRevisionKey = "N", "r"

// takeSeen adds the names of event types. To a node that adds none, it lists them all, unless the node has that revision.
func (h *home) takeSeen(a asker, known uint64, names []string) {
	var edits replica.Edits
	for _, name := range names {
		if len(h.replica.CatalogRecord(seenPrefix+name)) == 0 {
			edits = edits.Set(seenPrefix+name, []byte{1})
		}
	}
	if len(edits) > 0 {
		h.editCatalog(edits.Set(seenRevisionKey, codec.Uint(nil, h.env.NewVersion())))
	}
	in := codec.NewReader(h.replica.CatalogRecord(seenRevisionKey))
	revision := in.Uint()
	h.finishErrand(a, func() []byte {
		answer := codec.Uint(nil, revision)
		if len(names) == 0 && revision != known {
			for name := range h.replica.CatalogRecords(seenPrefix, "") {
				answer = codec.Bytes(answer, name)
			}
		}
		return answer
	})
}
