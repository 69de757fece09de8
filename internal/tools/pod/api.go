// Package pod asks Kubernetes what a node's pod is not told: its zone, and why it is being stopped.
package pod

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"rove.example/rove/internal/tools/apiclient"
)

const (
	accountDir = "/var/run/secrets/kubernetes.io/serviceaccount"
	// patience outlasts the failover of an API server.
	patience    = 20 * time.Second
	callTimeout = 5 * time.Second
	retryPause  = 500 * time.Millisecond
	// maxObjectBytes is above what an API server stores.
	maxObjectBytes = 4 << 20
)

// API is the API server of the cluster that this process runs in.
type API struct {
	url, account, namespace string
	client                  *http.Client
}

// Open finds the API server and the pod's service account. It makes no call.
func Open() (*API, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return nil, errors.New("this is no pod: KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set")
	}
	return open("https://"+net.JoinHostPort(host, port), accountDir)
}

func open(url, account string) (*API, error) {
	namespace, err := os.ReadFile(filepath.Join(account, "namespace"))
	if err != nil {
		return nil, fmt.Errorf("the pod's service account is not mounted: %w", err)
	}
	trust, err := apiclient.Config{CAFile: filepath.Join(account, "ca.crt")}.TLS()
	if err != nil {
		return nil, err
	}
	client := &http.Client{Timeout: callTimeout, Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	return &API{url: url, account: account, namespace: strings.TrimSpace(string(namespace)), client: client}, nil
}

// get reads an object. It repeats refusals too, since a role that was installed with the pod takes a moment to apply.
func (a *API) get(ctx context.Context, path string, object any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var cause error
	for {
		status, err := a.getOnce(ctx, path, object)
		if err == nil || status == http.StatusNotFound {
			return err
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return cause
		}
	}
}

func (a *API) getOnce(ctx context.Context, path string, object any) (status int, err error) {
	token, err := os.ReadFile(filepath.Join(a.account, "token")) // the kubelet renews it
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url+path, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := a.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body := json.NewDecoder(io.LimitReader(response.Body, maxObjectBytes))
	if response.StatusCode == http.StatusOK {
		return response.StatusCode, body.Decode(object)
	}
	var refusal struct{ Message string }
	_ = body.Decode(&refusal) // a proxy's answer has only its status
	return response.StatusCode, fmt.Errorf("the API server answers %s: %s", response.Status, refusal.Message)
}
