package kubetest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

// service is what the API server has of one, and its address here.
type service struct {
	Metadata struct{ Name string }
	Spec     struct {
		ClusterIP                string
		PublishNotReadyAddresses bool
		Selector                 map[string]string
		Ports                    [1]struct {
			Port       int
			TargetPort any
		}
	}

	ip string // none if it is headless
}

func (s *service) leadsTo(p *pod) bool {
	for label, value := range s.Spec.Selector {
		if p.Metadata.Labels[label] != value {
			return false
		}
	}
	return !p.gone.Load() && (s.Spec.PublishNotReadyAddresses || p.ready.Load() && !p.deleted.Load())
}

// newIP returns a loopback address. A pod that is made again gets another. The caller holds mu.
func (k *kubelet) newIP() string {
	k.lastIP = k.lastIP.Next()
	return k.lastIP.String()
}

func (k *kubelet) noteServices() error {
	var listed struct{ Items []*service }
	if err := k.call(http.MethodGet, core+"/services", nil, &listed); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range listed.Items {
		if slices.ContainsFunc(k.services, func(known *service) bool { return known.Metadata == s.Metadata }) {
			continue
		}
		if k.services = append(k.services, s); s.Spec.ClusterIP == "None" {
			continue
		}
		s.ip = k.newIP()
		listener, err := net.Listen("tcp", fmt.Sprint(s.ip, ":", s.Spec.Ports[0].Port))
		if err != nil {
			return err
		}
		context.AfterFunc(k.Context(), func() { listener.Close() })
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				go k.proxy(s, caller)
			}
		}()
	}
	return nil
}

// proxy joins a caller to one of the service's pods, at random.
func (k *kubelet) proxy(s *service, caller net.Conn) {
	defer caller.Close()
	k.mu.Lock()
	pods := slices.DeleteFunc(slices.Clone(k.all), func(p *pod) bool { return !s.leadsTo(p) })
	k.mu.Unlock()
	if len(pods) == 0 {
		return
	}
	target, err := net.Dial("tcp", pods[rand.N(len(pods))].address(fmt.Sprint(s.Spec.Ports[0].TargetPort)))
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(target, caller)
		target.Close()
	}()
	_, _ = io.Copy(caller, target)
}

// publishNames stands in for DNS. It writes /etc/hosts for each pod, and for the operator.
func (k *kubelet) publishNames() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	var hosts []byte
	for _, s := range k.services {
		name := s.Metadata.Name + "." + namespace + ".svc"
		if s.ip != "" {
			hosts = fmt.Appendln(hosts, s.ip, name)
		}
		for _, p := range k.all {
			if p.Spec.Subdomain == s.Metadata.Name && s.leadsTo(p) {
				hosts = fmt.Appendln(hosts, p.ip, p.Spec.Hostname+"."+name)
			}
		}
	}
	dirs, err := filepath.Glob(k.dir + "/*/etc")
	for _, etc := range dirs {
		err = errors.Join(err, os.WriteFile(etc+"/next", hosts, 0o644), os.Rename(etc+"/next", etc+"/hosts"))
	}
	return err
}
