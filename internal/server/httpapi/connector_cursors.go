package httpapi

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

const connectorCursorsPath = connectorsPath + "/cursors"

func (s *Server) postCursors(c *change) (any, error) {
	var call schema.CursorsCall
	err := c.decode(&call, cluster.MaxCursorBytes)
	standing := s.backend.Standing()
	view := standing.View
	switch {
	case err != nil:
		return nil, refusal(schema.BadRequest, "the body is not a call about cursors: %.200v", err)
	case call.Topic == "":
		return nil, refusal(schema.BadRequest, `a call about cursors needs a "topic"`)
	case view == nil:
		return nil, notReady(standing)
	case !view.CursorsFit(call.Store):
		return nil, refusal(schema.TooLarge, "all cursors together would pass %d bytes: remove the connectors that are gone", cluster.MaxCursorBytes)
	case len(call.Store) > 0 || !call.Local:
		view, err = s.backend.StoreCursors(c.r.Context(), call.Store)
	}
	if err != nil {
		return nil, err
	}
	answer := schema.Cursors{Kept: true, Cursors: []cluster.Cursor{}}
	answer.Inherited = slices.ContainsFunc(view.Connectors, func(c rulebook.Connector) bool { return c.Topic() == call.Topic && !c.Tracked })
	if standing.Rules != nil {
		for _, entity := range standing.Rules.Entities() {
			answer.Entities = append(answer.Entities, entity.Name)
		}
	}
	for _, cursor := range view.Cursors {
		if view.Connector(cursor.Connector).Topic() == call.Topic {
			answer.Cursors = append(answer.Cursors, cursor)
		}
	}
	return answer, nil
}
