package cut

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// A key's memory grows with the square of its facts. So if more shares than these fill their room on one key, those that ask the most get less.
const fullLiveShares, fullShadowShares = 2, 1

// claim is the old facts that a part of a share would keep, the newest first. It gets the first granted.
type claim struct {
	share, granted int
	facts          []int
}

func grantedTo(claims []*claim) int {
	var all bitset.Set
	for _, c := range claims {
		for _, f := range c.facts[:c.granted] {
			all.Add(f)
		}
	}
	return all.Count()
}

// ration grants each share so many different facts at most.
func (c *cutter) ration(claims []claim, each int) {
	byShare := make([][]*claim, len(c.rules.Shares))
	for i, x := range claims {
		byShare[x.share] = append(byShare[x.share], &claims[i])
	}
	var live, shadow [][]*claim
	for i, share := range c.rules.Shares {
		if share.Shadow {
			shadow = append(shadow, byShare[i])
		} else {
			live = append(live, byShare[i])
		}
	}
	rationAmong(live, each, fullLiveShares*each)
	rationAmong(shadow, each, fullShadowShares*each)
}

func rationAmong(shares [][]*claim, each, all int) {
	shrink(slices.Concat(shares...), each, all, func(room int) {
		for _, claims := range shares {
			shrink(claims, room, room, func(most int) {
				for _, c := range claims {
					c.granted = min(most, len(c.facts))
				}
			})
		}
	})
}

// shrink calls grant with ever less, until the claims fit a room.
func shrink(claims []*claim, most, room int, grant func(most int)) {
	for grant(most); grantedTo(claims) > room; grant(most) {
		most = most * 3 / 4
	}
}
