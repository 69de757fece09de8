package catalog

import (
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// A reader that is farBehind log entries is told to ask for a larger page. Its verdicts may have left the
	// cache, where finding the place costs more than a large page, and it asks all shards for a small one at once.
	farBehind = 500
	// seekWork is what finding a span costs, in bytes of a scan.
	seekWork = 4 << 10
)

func (c *Catalog) isFarBehind(after uint64) bool { return c.log.NewestBatch() > after+farBehind }

// Fill adds the wanted batches to a page, until it has done the work of scanning m.Limit bytes.
func (c *Catalog) Fill(page *peerproto.Page, m *peerproto.Read) {
	if m.Limit <= peerproto.SmallPage && c.isFarBehind(m.After) {
		page.Through, page.More = m.After, true
		return
	}
	work, done := 0, m.After
	for _, s := range c.spansAfter(done, m.Outcomes, m.Limit/seekWork+1) {
		s.first = max(s.first, done+1)
		if s.first > s.last {
			continue
		}
		for b := range c.batchesIn(s) {
			if work >= m.Limit {
				page.Through, page.More = b.Index-1, true
				return
			}
			work += len(b.Key) + len(b.Verdicts)
			if outcomesOf(b)&m.Outcomes != 0 {
				page.Items = peerproto.AppendItem(page.Items, b.Index, b.Key, b.Verdicts)
			}
		}
		work, done = work+seekWork, s.last
		if work >= m.Limit || done >= c.log.NewestBatch() {
			break
		}
	}
	if done < c.log.NewestBatch() {
		page.Through, page.More = done, true
	}
}

func outcomesOf(b replica.Batch) (outcomes verdict.Outcomes) {
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		outcomes |= 1 << v.Outcome
	}
	return outcomes
}
