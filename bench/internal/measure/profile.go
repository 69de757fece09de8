package measure

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// profile starts to record this process, and the first node that gets events.
func (w *window) profile() {
	w.background(func() error { return w.profileSelf(w.open) })
	if len(w.stage.Well) == 0 {
		return
	}
	w.background(func() error {
		cpu := fmt.Sprintf("profile?seconds=%.0f", max(1, w.Load.Duration.Seconds()-1))
		return errors.Join(w.profileNode(w.ctx, "cpu", cpu), w.profileNode(w.ctx, "heap", "heap"))
	})
}

func (w *window) profilePath(what string) string {
	return filepath.Join(w.Profiles, w.Name+"."+what+".pprof")
}

func (w *window) profileSelf(watching context.Context) error {
	file, err := os.Create(w.profilePath("load.cpu"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		<-watching.Done()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

func (w *window) profileNode(ctx context.Context, kind, query string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.stage.Well[0].URL+"/debug/pprof/"+query, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request) // apiclient would give up before a long profile ends
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("a node's %s profile: %s", kind, response.Status)
	}
	file, err := os.Create(w.profilePath("node." + kind))
	if err != nil {
		return err
	}
	_, err = file.ReadFrom(response.Body)
	return errors.Join(err, file.Close())
}
