package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

const (
	rulesPath    = "/v1/rules"
	ruleSetsPath = "/v1/rule-sets"
	ruleSetPath  = ruleSetsPath + "/{set}"
)

// setIn returns the rule set that a path is about, or "".
func setIn(path string) string {
	if path == rulesPath {
		return rulebook.Default
	}
	if rest, ok := strings.CutPrefix(path, ruleSetsPath+"/"); ok {
		return strings.TrimSuffix(rest, "/history")
	}
	return ""
}

// newestBook returns the rule sets with every change that was made before the call.
func (s *Server) newestBook(ctx context.Context) (*Standing, rulebook.Book, error) {
	if err := s.backend.Confirm(ctx); err != nil {
		return nil, nil, unconfirmed(err)
	}
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, nil, notReady(standing)
	}
	book, err := standing.View.RuleBook(uint64(len(standing.View.Rules)))
	return standing, book, err
}

func (s *Server) getRuleSets(r *http.Request) (any, error) {
	standing, book, err := s.newestBook(r.Context())
	answer := schema.RuleSets{Sets: []schema.RuleSet{}}
	for _, set := range book {
		if len(set.Text) == 0 {
			continue
		}
		listed := schema.RuleSet{Name: set.Name, Latest: describeRevision(set.Latest()), Entities: []string{}, ETag: bareTag(standing.View, set.Latest().Version)}
		for _, e := range standing.Rules.Entities() {
			if slices.Contains(e.Sets, set.Name) {
				listed.Entities = append(listed.Entities, e.Name)
			}
		}
		answer.Sets = append(answer.Sets, listed)
	}
	return answer, err
}

// bareTag is a set's ETag without its quotes, or "" if that is just the version.
func bareTag(view *cluster.View, version uint64) string {
	if view.RulesTag == 0 {
		return ""
	}
	return strings.Trim(schema.ETag(version, view.RulesTag), `"`)
}

func describeRevision(r rulebook.Revision) schema.Revision {
	described := schema.Revision{Version: r.Version, By: r.By, Added: r.Added, Changed: r.Changed, Removed: r.Removed, ExistingKeys: r.ExistingKeys}
	if r.Rollback || r.Forward {
		described.Rollback = &r.Rollback
	}
	if r.UnixMilli != 0 {
		described.Time = time.UnixMilli(r.UnixMilli).UTC()
	}
	return described
}

func noSuchSet(name string, book rulebook.Book) error {
	if len(book) == 0 {
		return refusal(schema.NotFound, "the cluster has no rules yet")
	}
	return refusal(schema.NotFound, "the cluster has no rule set %.70q", name)
}

func (s *Server) getRuleSetHistory(r *http.Request) (any, error) {
	standing, book, err := s.newestBook(r.Context())
	set := book.Set(setIn(r.URL.Path))
	if len(set.History) == 0 {
		return nil, cmp.Or(err, noSuchSet(set.Name, book))
	}
	answer := schema.RuleSetHistory{Deleted: len(set.Text) == 0, ETag: bareTag(standing.View, set.Latest().Version)}
	for _, put := range set.History {
		answer.Revisions = append(answer.Revisions, describeRevision(put))
	}
	for _, w := range standing.View.Withdrawals {
		if w.Set == set.Name {
			answer.Withdrawals = append(answer.Withdrawals, describeWithdrawal(w))
		}
	}
	return answer, nil
}

func (s *Server) getRuleSet(w http.ResponseWriter, r *http.Request) {
	set, view, err := s.ruleSet(r)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	setType(w, "application/yaml")
	w.Header().Set("Rove-Rules-Version", strconv.Itoa(len(view.Rules)))
	w.Header().Set("ETag", schema.ETag(set.Latest().Version, view.RulesTag))
	_, _ = w.Write(set.Text) // the caller may have gone
}

// ruleSet returns the set that a call names, and the view that has it.
func (s *Server) ruleSet(r *http.Request) (set rulebook.Set, view *cluster.View, err error) {
	standing, book, err := s.newestBook(r.Context())
	if err != nil {
		return set, nil, err
	}
	if !standing.Ready {
		return set, nil, notReady(standing)
	}
	set = book.Set(setIn(r.URL.Path))
	missing := noSuchSet(set.Name, book)
	if text := r.URL.Query().Get("version"); text != "" {
		version, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return set, nil, refusal(schema.BadRequest, "version must be a number, not %.40q", text)
		}
		if book, err = standing.View.RuleBook(version); err != nil {
			return set, nil, err
		}
		set, missing = book.Set(set.Name), refusal(schema.NotFound, "the cluster has no file of the set %.70q in version %d", set.Name, version)
	}
	if len(set.Text) == 0 {
		return set, nil, missing
	}
	return set, standing.View, nil
}

// put is a call that replaces or deletes a set.
type put struct {
	*change
	name                 string
	text                 []byte
	file                 *rules.Set // nil for a deletion
	dryRun, existingKeys bool
	before               *rules.Set
	answer               schema.RulesPut
}

func (s *Server) putRuleSet(c *change) (_ any, err error) {
	p := &put{change: c, name: setIn(c.r.URL.Path)}
	if err := rulebook.CheckName(p.name); err != nil {
		return nil, refusal(schema.BadRequest, "%v", err)
	}
	if p.dryRun, err = flagIn(c.r.URL.Query(), "dry_run"); err != nil {
		return nil, err
	}
	if p.existingKeys, err = flagIn(c.r.URL.Query(), "existing_keys"); err != nil {
		return nil, err
	}
	if c.r.Method != http.MethodDelete {
		if p.text, p.file, err = s.readRules(c.w, c.r); err != nil {
			return nil, err
		}
	}
	if !p.dryRun {
		p.prepare()
	}
	var losses uint64
	version, err := c.ofRules(func(ctx context.Context, after request.ChangeID) (uint64, error) {
		losses = s.backend.Standing().View.Losses() // the put does not confirm its set for a restore that follows it
		return p.try(ctx, after)
	})
	if err != nil {
		return nil, err
	}
	view := s.backend.Standing().View
	if p.answer.ETag = bareTag(view, p.answer.SetVersion); !p.dryRun && slices.Contains(view.Unconfirmed, p.name) {
		if err := s.backend.ConfirmRules(c.r.Context(), losses, p.name); err != nil {
			return nil, err
		}
	}
	if p.answer.Version, p.answer.OlderKeys = version, p.olderKeys(); !p.dryRun {
		s.log.Info("rules stored", "set", p.name, "version", version, "from", c.r.RemoteAddr)
	}
	return p.answer, nil
}

// try makes the next version from the newest, which has the change that is named by after. If it has a later one too, the put is overtaken.
func (p *put) try(ctx context.Context, after request.ChangeID) (version uint64, err error) {
	standing, book, err := p.server.newestBook(ctx)
	if err != nil {
		return 0, err
	}
	old, newest := book.Set(p.name), uint64(len(standing.View.Rules))
	p.before = standing.Rules
	p.describe(standing.Rules)
	undoes := p.r.Header.Get(schema.RollbackHeader)
	revision := rulebook.Revision{
		Version: newest + 1, UnixMilli: time.Now().UnixMilli(), By: p.server.author(p.r, p.name),
		ExistingKeys: p.existingKeys, Rollback: undoes == "true", Forward: undoes == "false",
		Added: len(p.answer.Added), Changed: len(p.answer.Changed), Removed: len(p.answer.Removed),
	}
	retentions := p.retentions(standing.Rules)
	p.keepLongRetentions(retentions, standing.View)
	reached, others, err := p.reach(ctx, standing.View, book)
	if err != nil {
		return 0, err
	}
	unreached := func(entity string) bool { return standing.View.AmendedIn(entity) < old.Amendment.Version }
	// A repeat of a put that has taken effect succeeds, whatever its condition.
	repeats := bytes.Equal(old.Text, p.text) && len(old.History) > 0 && revision.Changed == 0 &&
		(!p.existingKeys || old.History[0].ExistingKeys && !slices.ContainsFunc(reached, unreached))
	stored, err := standing.View.RulesText(newest)
	if p.answer.SetVersion = old.Latest().Version; !repeats {
		if err = p.check(old, book, standing); err != nil {
			return 0, err
		}
		if book, err = book.With(p.name, p.text, revision, reached); err != nil {
			return 0, refusal(schema.TooLarge, "%v", err)
		}
		for _, other := range others {
			book.Amend(other, revision.Version, reached)
		}
		stored = book.Encode()
	}
	if err != nil || p.dryRun {
		return newest, err
	}
	if !repeats {
		p.answer.SetVersion = book.Set(p.name).Latest().Version
	}
	if err := p.server.makeRoom(ctx, stored); err != nil {
		return 0, err
	}
	return p.server.backend.PutRules(ctx, after, string(stored), retentions...)
}

// check refuses a put whose condition fails, or that would touch another set.
func (p *put) check(old rulebook.Set, book rulebook.Book, standing *Standing) error {
	version, inForce := old.Latest().Version, standing.Rules
	etag := schema.ETag(version, standing.View.RulesTag)
	if tags, given := p.r.Header["If-Match"]; given && !hasTag(tags, version, etag) || hasTag(p.r.Header["If-None-Match"], version, etag) {
		if version == 0 {
			return refusal(schema.PreconditionFailed, "the cluster has no rule set %q, so nothing was changed", p.name)
		}
		return refusal(schema.PreconditionFailed, "the set %q is at version %d (ETag %s), so nothing was changed", p.name, version, etag)
	}
	if p.file == nil && len(old.History) == 0 {
		return noSuchSet(p.name, book)
	}
	if clashes := p.file.Clashes(p.name, inForce); len(clashes) > 0 {
		return badRules(clashes)
	}
	for _, e := range p.file.Entities() {
		if old := inForce.Entity(e.Name); e.Owner != "" && old != nil && old.Owner == "" && !p.aloneHas(old) && !p.server.administers(p.r) {
			return refusal(schema.Forbidden, "another set has rules for %.80q, so only an administrator can let this one give its ends, starts, retention or labels", e.Name)
		}
	}
	return nil
}

// entities lists those that the set has before or after the put.
func (p *put) entities(before *rules.Set) (names []string) {
	for _, e := range p.file.Entities() {
		names = append(names, e.Name)
	}
	for _, e := range before.Entities() {
		if slices.Contains(e.Sets, p.name) && p.file.Entity(e.Name) == nil {
			names = append(names, e.Name)
		}
	}
	return names
}

// aloneHas reports whether no other set has an entity.
func (p *put) aloneHas(e *rules.Entity) bool { return slices.Equal(e.Sets, []string{p.name}) }

// hasTag reports whether a conditional header names the ETag of a set's version, which is 0 if there is no such set.
func hasTag(lists []string, version uint64, etag string) bool {
	return slices.ContainsFunc(strings.Split(strings.Join(lists, ","), ","), func(tag string) bool {
		tag = strings.TrimSpace(tag)
		return tag == "*" && version != 0 || tag == etag
	})
}

// describe begins the answer with what the put changes.
func (p *put) describe(inForce *rules.Set) {
	none := []schema.RuleChange{}
	p.answer = schema.RulesPut{Set: p.name, DryRun: p.dryRun, Added: none, Changed: none, Removed: none}
	for _, c := range p.file.Changes(p.name, inForce) {
		list := &p.answer.Changed
		if c.Before == "" {
			list = &p.answer.Added
		} else if c.After == "" {
			list = &p.answer.Removed
		}
		*list = append(*list, schema.RuleChange(c))
		if c.Rule == "" && c.After == "" && p.aloneHas(inForce.Entity(c.Entity)) {
			p.answer.EntitiesRemoved = append(p.answer.EntitiesRemoved, c.Entity)
		}
	}
	for _, e := range p.file.Entities() {
		if had := inForce.Entity(e.Name); had != nil && had.Owner != p.name && len(had.Ends) > 0 {
			p.answer.EndedElsewhere = append(p.answer.EndedElsewhere, e.Name)
		}
	}
}

// retentions has what the files say of each entity's after the put.
func (p *put) retentions(inForce *rules.Set) (list []cluster.Retention) {
	places := map[string]int{}
	take := func(e *rules.Entity, counts func(set string) bool) {
		if _, ok := places[e.Name]; !ok {
			places[e.Name], list = len(list), append(list, cluster.Retention{Entity: e.Name})
		}
		r := &list[places[e.Name]]
		if e.Owner != "" && counts(e.Owner) {
			r.Retain, r.RetainIdle = e.Retain, e.RetainIdle
		}
		for _, rule := range e.Rules {
			if counts(rule.Set) {
				r.Within = max(r.Within, rule.Within)
			}
		}
	}
	for _, e := range p.file.Entities() {
		take(e, func(string) bool { return true })
	}
	for _, e := range inForce.Entities() {
		if !p.aloneHas(e) {
			take(e, func(set string) bool { return set != p.name })
		}
	}
	return list
}

// keepLongRetentions sees to it that nothing is erased while the fields of a shared entity move, which takes two puts.
// While no set gives them, the times that are longer than the cluster's stay, and the answer says so.
func (p *put) keepLongRetentions(list []cluster.Retention, view *cluster.View) {
	for i := range list {
		r := &list[i]
		old, e := p.before.Entity(r.Entity), p.file.Entity(r.Entity)
		if old == nil || e != nil && e.Owner != "" || old.Owner != "" && (old.Owner != p.name || p.aloneHas(old)) {
			continue
		}
		var kept []string
		had := view.TimeoutsOf(r.Entity)
		if had.Retain > view.Timeouts.Retain {
			r.Retain, kept = had.Retain, append(kept, "retain "+rules.FormatDuration(had.Retain))
		}
		if had.RetainIdle > max(view.Timeouts.RetainIdle, r.Retain) {
			r.RetainIdle, kept = had.RetainIdle, append(kept, "retain-idle "+rules.FormatDuration(had.RetainIdle))
		}
		r.Kept = kept != nil
		for k, c := range p.answer.Changed {
			if kept != nil && c.Entity == r.Entity && c.Rule == "" {
				p.answer.Changed[k].After += ", " + strings.Join(kept, " and ") + " until a set gives its fields"
			}
		}
	}
}

// flagIn reads a parameter that is false unless given.
func flagIn(query url.Values, name string) (bool, error) {
	if !query.Has(name) {
		return false, nil
	}
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, refusal(schema.BadRequest, "%s must be true or false, not %.40q", name, query.Get(name))
	}
	return value, nil
}
