package forecast

import "math"

const (
	// Each commit moves its type's share by this fraction of the way.
	leisureSteps = 16
	// A type is leisurely while this share of its commits is not followed soon.
	leisurelyShare = math.MaxUint16 * 3 / 4
)

// leisure has, for the types that share some bits of their hash, how often the key's next commit was slow to come.
// That begins just too low, so a type needs two commits to be leisurely. Each lane of each home learns alone, and a rare type would take minutes.
type leisure [1 << 10]uint16

func (l *leisure) of(t Type) *uint16 {
	share := &l[int(t)%len(l)]
	if *share == 0 {
		*share = leisurelyShare - math.MaxUint16/leisureSteps*3/8
	}
	return share
}

// committed counts a commit as not followed soon, until followed says otherwise.
func (l *leisure) committed(t Type) { *l.of(t) += (math.MaxUint16 - *l.of(t)) / leisureSteps }

func (l *leisure) followed(t Type) { *l.of(t) -= min(math.MaxUint16/leisureSteps, *l.of(t)-1) }

// Leisurely reports whether a commit that ends with an event of this type is seldom followed soon.
func (r *Returns) Leisurely(t Type) bool { return *r.leisure.of(t) >= leisurelyShare }
