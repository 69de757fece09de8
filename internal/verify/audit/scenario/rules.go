package scenario

import (
	"context"
	"fmt"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/verify/audit"
)

const bornUnder audit.Promise = "A monitor keeps the rules that were newest at its birth"

// rulesChange renames another entity's rule again and again. A monitor that is
// born right after one change, and triggered after the next, shows which version it has.
func rulesChange(s *stage) {
	const entity = "versioned"
	post := func(key, eventType string) {
		line := fmt.Appendf(nil, `{"entity":%q,"key":%q,"type":%q,"source":%[3]q,"seq":1}`, entity, key, eventType)
		s.patiently("sending an event", func(ctx context.Context) error {
			_, err := s.anyNode().Client().Send(ctx, line)
			return err
		})
	}
	var born []string
	for version := range pick(s, 6, 40) {
		text := fmt.Appendf(audit.Rules(audit.DefaultEntity), "---\nentity: %s\nrules:\n  - {name: v%d, when: used, forbid: broken}\n", entity, version)
		s.patiently("changing the rules", func(ctx context.Context) error {
			_, err := s.anyNode().Client().PutRules(ctx, text)
			return err
		})
		earlier := born
		born = s.newKeys(5)
		for _, key := range born {
			post(key, "made")
		}
		for _, key := range earlier {
			post(key, "used")
			var m schema.Monitor
			s.await(patience, func() bool {
				var err error
				m, err = s.anyNode().Client().Monitor(s.ctx, entity, key)
				return err == nil
			})
			want := fmt.Sprint("v", version-1)
			s.Assert(bornUnder, len(m.Verdicts) == 1 && m.Verdicts[0].Rule == want, "%s was born under %s, and has %+v", key, want, m.Verdicts)
		}
		s.sleep(250 * time.Millisecond)
	}
}
