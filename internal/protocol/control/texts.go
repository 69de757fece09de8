package control

import (
	"errors"
	"slices"

	"rove.example/rove/internal/protocol/control/state"
)

// A question names up to askedTexts, and its answer ends with the text that takes it past answeredBytes.
const askedTexts, answeredBytes = 4096, 1 << 20

// texts is a node's texts of the rules.
type texts struct {
	state.Texts
	saved   []state.Hash // those on the disk
	lacking []state.Hash // for the last whole state that came
}

// textList asks for texts, or answers that.
type textList struct {
	Wanted []state.Hash `proto:"1"`
	Texts  []string     `proto:"2"`
}

// whole is this node's state, for another node.
func (c *Control) whole() state.Change { return c.texts.Whole(c.state, true) }

// stateAfter applies a change that a node has sent. If that names texts which this node lacks, it asks for them, and fails with state.ErrOtherBase.
func (c *Control) stateAfter(change state.Change, from string) (*state.State, error) {
	next, err := c.texts.Apply(c.state, change)
	if lack, ok := errors.AsType[*state.LackError](err); ok {
		c.texts.lacking = lack.Hashes
		c.askTexts(from)
		return nil, state.ErrOtherBase
	}
	return next, err
}

func (c *Control) askTexts(addr string) {
	c.send(kindTexts, textList{Wanted: c.texts.lacking[:min(len(c.texts.lacking), askedTexts)]}, addr)
}

// onTexts goes on for as long as answers bring something new, and then asks for the state again. If one is lost, the next fetch of the state resumes that.
func (c *Control) onTexts(m *message, list textList) error {
	t := &c.texts
	if len(list.Wanted) > 0 {
		return c.onWantedTexts(m, list)
	}
	lacked := len(t.lacking)
	for _, text := range list.Texts {
		if _, wanted := slices.BinarySearch(t.lacking, state.HashOf(text)); wanted {
			t.Add(text)
		}
	}
	t.lacking = slices.DeleteFunc(t.lacking, func(hash state.Hash) bool {
		_, found := t.Get(hash)
		return found
	})
	switch len(t.lacking) {
	case lacked:
	case 0:
		c.send(kindFetch, nil, m.From)
	default:
		c.askTexts(m.From)
	}
	return nil
}

func (c *Control) onWantedTexts(m *message, list textList) error {
	wanted := list.Wanted
	if len(wanted) == 0 {
		return nil
	}
	var answer textList
	c.texts.Of(c.state)
	for size := 0; len(wanted) > 0 && size < answeredBytes; wanted = wanted[1:] {
		if text, found := c.texts.Get(wanted[0]); found {
			answer.Texts, size = append(answer.Texts, text), size+len(text)
		}
	}
	c.send(kindTexts, answer, m.From)
	return nil
}

// saveWithTexts has the texts that the state names written before it, unless the disk has them, and the others deleted after it.
func (c *Control) saveWithTexts(blob []byte) {
	t := &c.texts
	named := t.Of(c.state)
	if slices.Equal(named, t.saved) {
		c.env.Save(blob)
		return
	}
	stays := make(map[state.Hash]bool, len(t.saved))
	for _, hash := range t.saved {
		stays[hash] = false
	}
	for _, hash := range named {
		if _, saved := stays[hash]; !saved {
			text, _ := t.Get(hash)
			c.env.SaveText(string(hash), text)
		}
		stays[hash] = true
	}
	c.env.Save(blob)
	for _, hash := range t.saved {
		if !stays[hash] {
			c.env.DeleteText(string(hash))
		}
	}
	t.saved = named
}
