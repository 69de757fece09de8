package httpapi

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

const maxRulesBytes = 1 << 20

func (s *Server) putRules(w http.ResponseWriter, r *http.Request) {
	text, err := readRules(w, r)
	if view := s.backend.Standing().View; err == nil && view != nil {
		if full := view.RoomForRules(text); full != nil {
			err = refusal(schema.TooLarge, "%v", full)
		}
	}
	var version uint64
	if err == nil {
		version, err = s.backend.PutRules(r.Context(), string(text))
	}
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	s.log.Info("rules stored", "version", version, "from", r.RemoteAddr)
	writeJSON(w, http.StatusOK, schema.RulesVersion{Version: version})
}

// readRules returns the request's body if it is a good rules file.
func readRules(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	text, err := io.ReadAll(io.LimitReader(r.Body, maxRulesBytes+1))
	if err != nil {
		return nil, unreadable(err)
	}
	if len(text) > maxRulesBytes {
		return nil, refusal(schema.TooLarge, "the rules are over the limit of %d bytes", maxRulesBytes)
	}
	if _, err = rules.Parse(text); err == nil {
		return text, nil
	}
	body := schema.Error{Code: schema.BadRules, Message: err.Error()}
	if mistakes, ok := errors.AsType[rules.Errors](err); ok && len(mistakes) > 0 {
		body.Line = mistakes[0].Line
		for _, m := range mistakes {
			body.Mistakes = append(body.Mistakes, schema.Mistake(m))
		}
	}
	return nil, &answerError{body}
}

func (s *Server) getRules(w http.ResponseWriter, r *http.Request) {
	standing, err := s.confirmed(r.Context())
	if err == nil && len(standing.View.Rules) == 0 {
		err = refusal(schema.NotFound, "the cluster has no rules yet")
	}
	var text []byte
	if err == nil {
		text, err = standing.View.RulesText(uint64(len(standing.View.Rules)))
	}
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	s.awaitReader(w)
	setType(w, "application/yaml")
	w.Header().Set("Rove-Rules-Version", strconv.Itoa(len(standing.View.Rules)))
	_, _ = w.Write(text) // the caller may have gone
}

func (s *Server) getRulesStatus(*http.Request) (any, error) {
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, notReady(standing)
	}
	survey, err := s.allCounts()
	if err != nil {
		return nil, err
	}
	status := schema.RulesStatus{
		Version: uint64(len(standing.View.Rules)), Rules: describeRules(standing), ShardsMissing: survey.Missing,
		Others: []schema.RuleCounts{}, Unreachable: []string{},
	}
	listed := map[ruleName]*schema.Counts{}
	for i := range status.Rules {
		rule := &status.Rules[i]
		listed[ruleName{rule.Entity, rule.Rule}] = &rule.Counts
	}
	for _, c := range countsByRule(survey.Counts) {
		if counts := listed[ruleName{c.Entity, c.Rule}]; counts != nil {
			*counts = c.Counts
		} else {
			status.Others = append(status.Others, c)
		}
	}
	for _, node := range standing.View.Nodes {
		if node.State == cluster.Down {
			status.Unreachable = append(status.Unreachable, node.Name)
		}
	}
	return status, nil
}

// describeRules lists the newest rules, without counts.
func describeRules(standing *Standing) []schema.RuleStatus {
	list := []schema.RuleStatus{}
	for _, entity := range standing.Rules.Entities() {
		for _, rule := range entity.Rules {
			triggers, all := typesOf(rule)
			list = append(list, schema.RuleStatus{
				Entity: entity.Name, Rule: rule.Name, Kind: rule.Kind.String(), Triggers: triggers,
				Seen:        len(unseen(standing.View, entity.Name, triggers)) < len(triggers),
				UnseenTypes: unseen(standing.View, entity.Name, all),
			})
		}
	}
	return list
}
