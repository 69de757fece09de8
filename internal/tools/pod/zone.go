package pod

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
)

// knownZone is the last answer, as it is kept in a node's data directory.
type knownZone struct{ Machine, Label, Zone string }

// Zone returns a label of a machine. It keeps the answer in dir, so that a node can start again while the API server is down.
func (a *API) Zone(ctx context.Context, machine, label, dir string, log *slog.Logger) (string, error) {
	file := filepath.Join(dir, "zone.json")
	var found struct {
		Metadata struct{ Labels map[string]string }
	}
	if err := a.get(ctx, "/api/v1/nodes/"+url.PathEscape(machine), &found); err != nil {
		var last knownZone
		if text, _ := os.ReadFile(file); json.Unmarshal(text, &last) != nil || last.Machine != machine || last.Label != label {
			return "", err
		}
		log.Warn("using the zone that this machine had at the last start", "zone", last.Zone, "cause", err)
		return last.Zone, nil
	}
	zone := found.Metadata.Labels[label]
	if zone == "" {
		return "", fmt.Errorf("the machine %s has no label %s", machine, label)
	}
	if err := (knownZone{machine, label, zone}).keep(file); err != nil {
		log.Warn("the next start needs the API server too", "cause", err)
	}
	return zone, nil
}

func (k knownZone) keep(file string) error {
	text, err := json.Marshal(k)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return os.WriteFile(file, text, 0o600)
}
