package httpapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// makeRoom frees unused versions if a file needs their room. A small change fits even if that fails.
func (s *Server) makeRoom(ctx context.Context, text []byte) error {
	if view := s.backend.Standing().View; view == nil || !view.ShortOfRoom(text) {
		return nil
	}
	err := s.backend.FreeRules(ctx)
	if full := s.backend.Standing().View.RoomForRules(text); full != nil {
		return cmp.Or(err, refusal(schema.TooLarge, "%v", full))
	}
	return nil
}

// readRules returns the request's body if it is a good rules file.
func (s *Server) readRules(w http.ResponseWriter, r *http.Request) ([]byte, *rules.Set, error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	if err := checkLength(r); err != nil {
		return nil, nil, err
	}
	text, err := rules.Read(r.Body)
	if errors.Is(err, rules.ErrTooLarge) {
		return nil, nil, refusal(schema.TooLarge, "%v", err)
	}
	if err != nil {
		return nil, nil, unreadable(err)
	}
	set, err := rules.Parse(text)
	if err != nil {
		return nil, nil, badRules(err)
	}
	settles := slices.ContainsFunc(set.Entities(), func(e *rules.Entity) bool { return e.Settle != 0 })
	if view := s.backend.Standing().View; settles && (view == nil || view.Format < cluster.SixthFormat) {
		return nil, nil, refusal(schema.BadRules, "nodes of the last release can't read the field settle: first run `rove upgrade finalize`")
	}
	return text, set, nil
}

func badRules(err error) error {
	body := schema.Error{Code: schema.BadRules, Message: err.Error()}
	if mistakes, ok := errors.AsType[rules.Errors](err); ok && len(mistakes) > 0 {
		body.Line = mistakes[0].Line
		for _, m := range mistakes {
			body.Mistakes = append(body.Mistakes, schema.Mistake(m))
		}
	}
	return &answerError{body}
}

func (s *Server) getRulesStatus(*http.Request) (any, error) {
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, notReady(standing)
	}
	var refreshing sync.WaitGroup
	refreshing.Go(func() { s.seen.refresh(s.ctx, s.backend) }) // if that fails, so does a shard's count
	var covered coverage
	refreshing.Go(func() { covered = s.coverage() })
	survey, err := s.allCounts()
	if refreshing.Wait(); err != nil {
		return nil, err
	}
	status := schema.RulesStatus{
		Version: uint64(len(standing.View.Rules)), Rules: s.describeRules(standing), ShardsMissing: survey.Missing,
		Others: []schema.RuleCounts{}, Unreachable: []string{},
	}
	listed := map[ruleName]*schema.Counts{}
	for i := range status.Rules {
		rule := &status.Rules[i]
		listed[ruleName{rule.Entity, rule.Rule, rule.Shadow}] = &rule.Counts
	}
	for _, c := range countsByRule(survey.Counts) {
		if counts := listed[ruleName{c.Entity, c.Rule, c.Shadow}]; counts != nil {
			*counts = c.Counts
		} else {
			status.Others = append(status.Others, c)
		}
	}
	for i := range status.Rules {
		r := &status.Rules[i]
		describeWork(r, standing.Rules.Entity(r.Entity).Rule(r.Rule), &survey, &covered)
	}
	for _, node := range standing.View.Nodes {
		if node.State == cluster.Down {
			status.Unreachable = append(status.Unreachable, node.Name)
		}
	}
	return status, nil
}

// describeWork says how much a rule that has its counts has really checked.
func describeWork(r *schema.RuleStatus, rule *rules.Rule, survey *request.Survey, covered *coverage) {
	r.Judged = r.Satisfied + r.Violated
	for _, outcome := range []verdict.Outcome{verdict.Satisfied, verdict.Violated} {
		if at := survey.Times[request.RuleOutcome{Entity: r.Entity, Rule: r.Rule, Outcome: outcome, Shadow: r.Shadow}]; at.After(r.LastJudged) {
			r.LastJudged = at.UTC().Truncate(time.Second)
		}
	}
	lacking := covered.where(r.Entity, identityOf(rule), false)
	if covered.whole {
		r.KeysNotCovered = &lacking
	}
	r.Seen = r.Seen && (lacking == 0 || r.Counts != schema.Counts{} || slices.Contains(r.Triggers, anyTrigger))
}

func (s *Server) getRulesVersions(r *http.Request) (any, error) {
	census, err := s.backend.Census(r.Context())
	if err != nil {
		return nil, err
	}
	answer := schema.RulesVersions{Version: uint64(len(s.backend.Standing().View.Rules)), InUse: []schema.VersionInUse{}, ShardsMissing: census.Missing}
	for _, v := range slices.SortedFunc(maps.Keys(census.Monitors), request.EntityVersion.Compare) {
		used := schema.VersionInUse{Entity: v.Entity, Version: rulebook.Latest(v.Version), Monitors: census.Monitors[v]}
		if used.Version != v.Version {
			used.Base = rulebook.Base(v.Version)
		}
		answer.InUse = append(answer.InUse, used)
	}
	return answer, nil
}

func (s *Server) postWithdraw(c *change) (any, error) {
	r := c.r
	entity, rule := r.URL.Query().Get("entity"), r.URL.Query().Get("rule")
	if entity == "" || rule == "" {
		return nil, refusal(schema.BadRequest, "name the rule with ?entity=ENTITY&rule=RULE")
	}
	set, err := s.mayWithdraw(r, entity, rule)
	if err != nil {
		return nil, err
	}
	signature := cluster.Signature{Set: set, By: s.author(r, set), UnixMilli: uint64(time.Now().UnixMilli())}
	version, err := c.ofRules(func(ctx context.Context, after request.ChangeID) (uint64, error) {
		return s.backend.Withdraw(ctx, after, cluster.Withdrawal{Entity: entity, Rule: rule, Signature: signature})
	})
	if err != nil {
		return nil, err
	}
	s.log.Warn("an operator withdrew a rule", "entity", entity, "rule", rule, "version", version, "from", r.RemoteAddr)
	return schema.RulesVersion{Version: version}, nil
}

// mayWithdraw fails unless some version has the rule, so that a typing error does not pass for a withdrawal.
// That stops the name in all versions, so a set's token must own it in each. It returns the set that had it last.
func (s *Server) mayWithdraw(r *http.Request, entity, name string) (set string, err error) {
	ctx := r.Context()
	standing, err := s.confirmed(ctx, s.backend.Confirm)
	if err != nil {
		return "", err
	}
	missing := refusal(schema.NotFound, "no version of the rules has a rule %.100q for the entity %.100q", name, entity)
	for version, err := range s.storedRules(ctx, standing.View) {
		switch rule := version.Entity(entity).Rule(name); {
		case err != nil || ctx.Err() != nil:
			return "", cmp.Or(err, ctx.Err())
		case rule == nil:
		case s.administers(r):
			return rule.Set, nil
		case !s.options.Tokens.Owns(bearer(r), rule.Set):
			return "", notOwner(rule.Set)
		default:
			set, missing = cmp.Or(set, rule.Set), nil
		}
	}
	return set, missing
}

// describeRules lists the newest rules, without counts.
func (s *Server) describeRules(standing *Standing) []schema.RuleStatus {
	list := []schema.RuleStatus{}
	for _, entity := range standing.Rules.Entities() {
		for _, rule := range entity.Rules {
			triggers, all := typesOf(rule)
			list = append(list, schema.RuleStatus{
				Entity: entity.Name, Rule: rule.Name, Set: rule.Set, Shadow: rule.Shadow, Kind: rule.Kind.String(), Triggers: triggers,
				Seen:      s.seen.triggerSeen(entity.Name, triggers),
				Withdrawn: entity.Withdrawn(rule), Labels: rule.Labels.Map(),
				UnseenTypes: s.seen.unseen(entity.Name, all),
			})
		}
	}
	return list
}
