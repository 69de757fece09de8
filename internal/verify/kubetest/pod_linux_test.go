package kubetest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// pod is what the API server has of one, and its state here.
type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, ServiceAccountName, Hostname, Subdomain string
		TerminationGracePeriodSeconds                     int
		SecurityContext                                   struct{ RunAsUser, RunAsGroup, FSGroup uint32 }
		Containers                                        [1]container
		Volumes                                           []volume
	}

	ip, root             string
	ready, deleted, gone atomic.Bool
}

type container struct {
	Command, Args []string
	Env           []struct {
		Name      string
		ValueFrom struct{ FieldRef struct{ FieldPath string } }
	}
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Ports   []struct {
		Name          string
		ContainerPort int
	}
	ReadinessProbe struct {
		HTTPGet                                         *struct{ Scheme, Port, Path string }
		TCPSocket                                       struct{ Port string }
		PeriodSeconds, TimeoutSeconds, FailureThreshold int
	}
	Lifecycle struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
	VolumeMounts []struct{ Name, MountPath string }
}

type volume struct {
	Name   string
	Secret *struct {
		SecretName  string
		DefaultMode os.FileMode
		Items       []struct{ Key, Path string }
	}
	Projected             *struct{} // the service account
	PersistentVolumeClaim *struct{ ClaimName string }
}

func (p *pod) is(component string) bool {
	return p.Metadata.Labels["app.kubernetes.io/component"] == component
}

// address returns that of a named port, or "".
func (p *pod) address(name string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == name {
			return fmt.Sprint(p.ip, ":", port.ContainerPort)
		}
	}
	return ""
}

func (p *pod) log() string {
	text, _ := os.ReadFile(p.root + ".log") // there is none before it starts
	return string(text)
}

// process returns the pod's command, as its user and under its root directory.
// Pods share one network here, so a pod listens at its own address where it would at all. Nothing else is rewritten.
func (k *kubelet) process(p *pod) (*exec.Cmd, error) {
	c := &p.Spec.Containers[0]
	fields := map[string]string{"metadata.name": p.Metadata.Name, "status.podIP": p.ip, "spec.nodeName": p.Spec.NodeName}
	env := []string{"KUBERNETES_SERVICE_HOST=127.0.0.1", "KUBERNETES_SERVICE_PORT=" + k.port}
	replaced := []string{"0.0.0.0", p.ip}
	for _, v := range c.Env {
		value := fields[v.ValueFrom.FieldRef.FieldPath]
		env, replaced = append(env, v.Name+"="+value), append(replaced, "$("+v.Name+")", value)
	}
	for _, from := range c.EnvFrom {
		values, err := k.secret(from.SecretRef.Name)
		if err != nil {
			return nil, err
		}
		for name, value := range values {
			env = append(env, name+"="+string(value))
		}
	}
	cmd := &exec.Cmd{Path: c.Command[0], Env: env, Dir: "/"}
	for _, arg := range slices.Concat(c.Command, c.Args) {
		cmd.Args = append(cmd.Args, strings.NewReplacer(replaced...).Replace(arg))
	}
	user := p.Spec.SecurityContext
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Chroot: p.root, Pdeathsig: syscall.SIGKILL,
		Credential: &syscall.Credential{Uid: user.RunAsUser, Gid: user.RunAsGroup, Groups: []uint32{user.FSGroup}},
	}
	return cmd, nil
}

func (k *kubelet) secret(name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := k.call(http.MethodGet, core+"/secrets/"+name, nil, &secret)
	return secret.Data, err
}

// unpack makes a root directory, which like the image has no other program.
func (k *kubelet) unpack(root string) error {
	return errors.Join(
		os.MkdirAll(root+"/etc", 0o755),
		os.Link(k.rove, root+"/rove"),
		os.WriteFile(root+"/etc/nsswitch.conf", []byte("hosts: files\n"), 0o644),
		k.publishNames())
}

// mount fills the pod's root directory. The pod can write only to its volumes.
func (k *kubelet) mount(p *pod) error {
	err := k.unpack(p.root)
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		v := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == m.Name })]
		err = errors.Join(err, k.mountVolume(p, v, p.root+m.MountPath))
	}
	return err
}

func (k *kubelet) mountVolume(p *pod, v volume, dir string) error {
	if claim := v.PersistentVolumeClaim; claim != nil {
		if last, used := k.claims.Swap(claim.ClaimName, dir); used {
			return os.Rename(last.(string), dir)
		}
	}
	group := int(p.Spec.SecurityContext.FSGroup)
	files, mode, err := k.filesOf(p, v)
	err = errors.Join(err, os.MkdirAll(dir, 0o755), os.Chown(dir, 0, group))
	if files == nil {
		err = errors.Join(err, os.Chmod(dir, 0o770))
	}
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(dir+"/"+name, text, mode), os.Chown(dir+"/"+name, 0, group))
	}
	return err
}

// filesOf returns nil for a volume that the pod writes.
func (k *kubelet) filesOf(p *pod, v volume) (map[string][]byte, os.FileMode, error) {
	switch {
	case v.Projected != nil:
		var granted struct{ Status struct{ Token string } }
		ca, err := os.ReadFile(filepath.Join(k.dir, "api.crt"))
		bound := object{"boundObjectRef": object{"apiVersion": "v1", "kind": "Pod", "name": p.Metadata.Name, "uid": p.Metadata.UID}}
		err = errors.Join(err, k.call(http.MethodPost, core+"/serviceaccounts/"+p.Spec.ServiceAccountName+"/token", object{"spec": bound}, &granted))
		return map[string][]byte{"token": []byte(granted.Status.Token), "ca.crt": ca, "namespace": []byte(namespace)}, 0o640, err
	case v.Secret != nil:
		all, err := k.secret(v.Secret.SecretName)
		if v.Secret.Items == nil {
			return all, v.Secret.DefaultMode, err
		}
		some := map[string][]byte{}
		for _, item := range v.Secret.Items {
			some[item.Path] = all[item.Key]
		}
		return some, v.Secret.DefaultMode, err
	}
	return nil, 0, nil
}
