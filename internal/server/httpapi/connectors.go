package httpapi

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

const connectorsPath = "/v1/connectors"

func (s *Server) getConnectors(r *http.Request) (any, error) {
	standing, err := s.confirmed(r.Context(), s.backend.Confirm)
	if err != nil {
		return nil, err
	}
	return map[string]any{"connectors": append([]rulebook.Connector{}, standing.View.Connectors...)}, nil
}

// postConnector needs the control group only for a change, so that a connector can restart without it.
func (s *Server) postConnector(c *change) (any, error) {
	_ = http.NewResponseController(c.w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	var wanted rulebook.Connector
	body := json.NewDecoder(io.LimitReader(c.r.Body, cluster.MaxConnectorBytes))
	body.DisallowUnknownFields()
	standing := s.backend.Standing()
	switch err := body.Decode(&wanted); {
	case err != nil:
		return nil, refusal(schema.BadRequest, "the body is not a connector: %.200v", err)
	case wanted.Name == "", wanted.Ordered && wanted.Log == "":
		return nil, refusal(schema.BadRequest, `a connector needs a "name", and a "log" if it is "ordered"`)
	case standing.View == nil:
		return nil, notReady(standing)
	}
	if !standing.View.Connector(wanted.Name).Says(wanted) {
		wanted.RemadeAt = uint64(time.Now().Unix())
		if err := c.awaited(); err != nil {
			return nil, err
		}
		if err := s.backend.Announce(c.r.Context(), wanted); err != nil {
			return nil, err
		}
		s.log.Info("a connector was announced", "name", wanted.Name, "from", c.r.RemoteAddr)
	}
	stored := s.backend.Standing().View.Connector(wanted.Name)
	if !stored.Says(wanted) {
		return nil, refusal(schema.TooLarge, "all connectors together would pass %d bytes, or another has just taken this name", cluster.MaxConnectorBytes)
	}
	stored.Name = wanted.Name
	return stored, nil
}
