package rules

import (
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// indexedList is the length of text from which a list gets a table of its members.
// CEL would convert the whole list, which takes several times its memory, and then compare each item.
const indexedList = 256

// members is a hash table with 32 bits of the hash of each scalar in a list. 0 is a free place.
type members []uint32

// surelyLacks reports whether v is a list with no item that equals a scalar. If it cannot tell, CEL decides.
func (v *Value) surelyLacks(item *Value) bool {
	if v.kind != kindJSON || len(v.text) < indexedList || v.text[0] != '[' || item.Missing() || item.kind > kindString {
		return false
	}
	more := v.extras()
	if more.members == nil {
		more.members = membersOf(v.text)
	}
	return len(more.members) > 0 && *more.members.place(memberHash(item)) == 0
}

// membersOf returns an empty table if the list is damaged.
func membersOf(list string) members {
	table := make(members, (strings.Count(list, ",")+1)*3/2+1)
	token, rest := event.Token(codec.Unview(list[1:]))
	for n := 1; len(token) > 0 && n <= len(table); n++ {
		switch token[0] {
		case ']':
			return table
		case '[', '{', 'n': // no scalar equals it
			_, rest = boxJSON(token, rest)
		default:
			item := ParseValue(token)
			if item.Missing() {
				return members{}
			}
			hash := memberHash(&item)
			*table.place(hash) = hash
		}
		token, rest = event.Token(rest)
	}
	return members{}
}

func memberHash(v *Value) uint32 { return uint32(v.Hash()*0x9e3779b97f4a7c15>>32) | 1 }

// place returns the one that has the hash, or else a free one.
func (t members) place(hash uint32) *uint32 {
	i := int(uint64(hash) * uint64(len(t)) >> 32)
	for t[i] != 0 && t[i] != hash {
		i++
		if i == len(t) {
			i = 0
		}
	}
	return &t[i]
}
