package replication

import "testing"

func TestAnEntryThatCannotBeReadIsRefused(t *testing.T) {
	n := NewNode(Config{Readable: func(entry []byte) bool { return string(entry) != "damaged" }})
	g := n.NewGroup(0, nil)
	b := batch{entries: appendEntry(appendEntry(nil, []byte("whole")), []byte("damaged"))}
	if g.handleAppend(2, Head{}, &appendMessage{batch: b}) == nil {
		t.Error("an append has brought it")
	}
	if g.handlePromise(2, Ballot{}, &promiseMessage{batch: b}) == nil {
		t.Error("a promise has brought it")
	}
}
