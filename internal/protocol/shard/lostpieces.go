package shard

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// pieceCheck finds the monitors for which a state recovery brought the state, but not every piece and row. It goes through
// the pieces, and then through the monitors if any piece is lost. A record in the catalog ends it, after the marks.
// So every home of the new origin begins it again until one has got that far.
type pieceCheck struct {
	cursor     string
	lost       map[replica.PieceKeys][]int // the numbers of each monitor's lost pieces
	lostRows   map[replica.PieceKeys]bool
	inMonitors bool
	suspects   []string // monitors that have a state and a lost piece, which that state may not name
	scanned    bool
}

func (c *pieceCheck) hasLoss(owner replica.PieceKeys) bool {
	return len(c.lost[owner]) > 0 || c.lostRows[owner]
}

// openPieceCheck begins the check, unless the log shows one for the origin of these tables.
func (h *home) openPieceCheck() {
	origin := h.replica.Origin()
	if origin == 0 {
		return
	}
	if checked := codec.NewReader(h.replica.CatalogRecord(checkedOriginKey)); checked.Uint() != origin {
		h.pieceCheck = &pieceCheck{cursor: replica.FirstPiece, lost: map[replica.PieceKeys][]int{}, lostRows: map[replica.PieceKeys]bool{}}
	}
}

// mayLackPiece reports whether a monitor has to wait for the check.
func (h *home) mayLackPiece(rec *replica.Record) bool {
	return h.pieceCheck != nil && rec.HasParts() && len(rec.State) > 0
}

// checkPieces takes the check a little further.
func (h *home) checkPieces() {
	c := h.pieceCheck
	switch {
	case c == nil || !h.log.AppliedInherited() || h.full():
	case len(c.suspects) > 0:
		if h.markIfIncomplete(c.suspects[0]) {
			c.suspects = c.suspects[1:]
			h.set.indexBudget -= replica.LookupCost
		}
	case c.scanned:
		h.editCatalog(replica.Edits{}.Set(checkedOriginKey, codec.Uint(nil, h.replica.Origin())))
		h.pieceCheck = nil
	case c.inMonitors:
		c.cursor = h.set.budget(&h.set.indexBudget).Scan(h.replica.Monitors(c.cursor), 1, func(key string, rec *replica.Record) bool {
			if h.mayLackPiece(rec) && c.hasLoss(replica.PiecesOf(key)) {
				c.suspects = append(c.suspects, own(key))
			}
			return true
		})
		c.scanned = c.cursor == ""
	default:
		c.cursor = h.set.budget(&h.set.indexBudget).Scan(h.replica.Records(c.cursor), 1, func(key string, rec *replica.Record) bool {
			owner, number := replica.SplitPieceKey(key)
			switch row := replica.RowIn(key); {
			case len(rec.State) > 0:
			case row == "":
				c.lost[owner] = append(c.lost[owner], number)
			case row[0] != monitor.JudgedRows:
				c.lostRows[owner] = true
			}
			return true
		})
		c.inMonitors, c.scanned = c.cursor == "", c.cursor == "" && len(c.lost)+len(c.lostRows) == 0
	}
}

// markIfIncomplete gives a state up if it has lost a piece or a row. It fails while the rules are still on their way.
func (h *home) markIfIncomplete(key string) (ok bool) {
	rec, keys := h.replica.Latest(key), replica.PiecesOf(key)
	if !h.mayLackPiece(&rec) {
		return true
	}
	if !h.load(key, &rec) {
		return false
	}
	// Pieces outlast a lost state, and the monitor that follows it uses their numbers again.
	lacks := func(number int) bool {
		return number < h.set.monitor.PieceCount() && len(h.replica.Latest(keys.Key(number)).State) == 0
	}
	// So do rows. A monitor that is known to lack events is left to find out whether it needs one.
	incomplete := h.pieceCheck.lostRows[keys] && rec.Flags&peerproto.Forgetful == 0 ||
		rec.Flags&peerproto.Pieced != 0 && slices.ContainsFunc(h.pieceCheck.lost[keys], lacks)
	return !incomplete || h.giveUpState(key, &rec)
}
