package cluster

import (
	"bytes"
	"fmt"
	"testing"

	"rove.example/rove/internal/model/rulebook"
)

func TestASmallChangeOfALargeBookTakesLittleRoom(t *testing.T) {
	var book rulebook.Book
	next := deploys(9000)
	for i := range 12 {
		text := bytes.Map(func(c rune) rune { return c + rune(i) }, next()) // so that the sets have nothing in common
		book = append(book, rulebook.Set{Name: fmt.Sprintf("set%02d", i), Text: text, History: []rulebook.Revision{{Version: 1, Rollback: i%2 == 0}}})
	}
	v := &View{}
	for version := uint64(1); version <= 3; version++ {
		book[0].Text = next()
		v.AddRules(book.Encode())
		if text, err := v.RulesText(version); err != nil || !bytes.Equal(text, book.Encode()) {
			t.Fatalf("version %d is not as it was put (%v)", version, err)
		}
	}
	if size := len(v.Rules[2]); size > smallChange {
		t.Errorf("one changed rule takes %d bytes", size)
	}
}
