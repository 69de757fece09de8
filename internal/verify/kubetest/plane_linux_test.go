package kubetest

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

const (
	namespace = "checks"
	core      = "/api/v1/namespaces/" + namespace
	chart     = "../../../deploy/chart"
	// patience is under the five minutes for which a cluster awaits a node that stopped as for a restart.
	patience = 4 * time.Minute
)

// plane is etcd, an API server, the controllers and the scheduler.
type plane struct {
	*testing.T
	programs, dir, port, token string
	client                     *http.Client
}

func findPrograms(t *testing.T) *plane {
	programs := os.Getenv("ROVE_KUBERNETES")
	if programs == "" {
		t.Skip("ROVE_KUBERNETES is not set")
	}
	return &plane{T: t, programs: programs, dir: t.TempDir()}
}

func startPlane(t *testing.T) *plane {
	p := findPrograms(t)
	p.port, p.token = strconv.Itoa(local.Port(t)), rand.Text()
	cert, key, trust := p.certificate("api")
	p.client = &http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trust}}}
	config := p.write("kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test,
		clusters: [{name: test, cluster: {server: "https://127.0.0.1:%s", certificate-authority: %q}}],
		users: [{name: test, user: {token: %s}}],
		contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]}`, p.port, cert, p.token, namespace))

	etcd, peer := fmt.Sprint("http://127.0.0.1:", local.Port(t)), fmt.Sprint("http://127.0.0.1:", local.Port(t))
	p.start("etcd", "--data-dir="+filepath.Join(p.dir, "etcd"), "--unsafe-no-fsync", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls="+peer, "--initial-advertise-peer-urls="+peer, "--initial-cluster=default="+peer)
	p.start("kube-apiserver", "--etcd-servers="+etcd, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port="+p.port,
		"--endpoint-reconciler-type=none", "--tls-cert-file="+cert, "--tls-private-key-file="+key, "--authorization-mode=RBAC",
		"--token-auth-file="+p.write("tokens", p.token+",admin,admin,system:masters\n"), "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=https://127.0.0.1:"+p.port, "--service-account-key-file="+cert, "--service-account-signing-key-file="+key,
		"--disable-admission-plugins=TaintNodesByCondition")
	p.eventually("the API server is ready", func() error { return p.call(http.MethodGet, "/readyz", nil, nil) })
	common := []string{"--kubeconfig=" + config, "--leader-elect=false", "--secure-port=0"}
	p.start("kube-scheduler", common...)
	p.start("kube-controller-manager", append(common, "--root-ca-file="+cert, "--flex-volume-plugin-dir="+filepath.Join(p.dir, "plugins"),
		"--controllers=statefulset,daemonset,deployment,replicaset,disruption,serviceaccount,root-ca-cert-publisher,persistentvolume-binder,garbagecollector")...)
	p.apply(`{apiVersion: v1, kind: Namespace, metadata: {name: %s, labels: {pod-security.kubernetes.io/enforce: restricted}}}`, namespace)
	return p
}

// addMachines registers the machines ZONE1, ZONE2 and so on, and volumes that only their zone can reach.
func (p *plane) addMachines(each int, zones ...string) {
	p.apply(`{apiVersion: storage.k8s.io/v1, kind: StorageClass, provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer,
		metadata: {name: zonal, annotations: {storageclass.kubernetes.io/is-default-class: "true"}}}`)
	for _, zone := range zones {
		for i := 1; i <= each; i++ {
			p.apply(`{apiVersion: v1, kind: Node, status: {capacity: {cpu: 8, memory: 32Gi, pods: 20}},
				metadata: {name: %[1]s%[2]d, labels: {kubernetes.io/hostname: %[1]s%[2]d, topology.kubernetes.io/zone: %[1]s}}}`, zone, i)
		}
		for i := range each + 1 {
			p.apply(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: %[1]s%[2]d}, spec: {
				storageClassName: zonal, capacity: {storage: 100Gi}, accessModes: [ReadWriteOnce], local: {path: /unused},
				nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: [%[1]s]}]}]}}}}`, zone, i)
		}
	}
}

func (p *plane) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *plane) eventually(what string, try func() error) {
	p.Helper()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		} else if time.Since(began) > patience || p.Failed() {
			p.Fatalf("waiting until %s: %v", what, err)
		}
	}
}

func (p *plane) write(name, text string) string {
	path := filepath.Join(p.dir, name)
	p.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// certificate writes one that is its own authority.
func (p *plane) certificate(name string, hosts ...string) (certFile, keyFile string, trust *x509.CertPool) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p.must(err)
	template := &x509.Certificate{DNSNames: hosts, NotAfter: time.Now().Add(24 * time.Hour), IsCA: true, BasicConstraintsValid: true}
	if len(hosts) == 0 {
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	p.must(err)
	key, err := x509.MarshalECPrivateKey(private)
	p.must(err)
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	trust = x509.NewCertPool()
	trust.AppendCertsFromPEM(cert)
	return p.write(name+".crt", string(cert)), p.write(name+".key", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key}))), trust
}

// command gives a program none of the caller's environment, so it can't find any cluster but this one.
func (p *plane) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.programs, program), args...)
	cmd.Env = []string{"HOME=" + p.dir, "KUBECONFIG=" + filepath.Join(p.dir, "kubeconfig")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (p *plane) start(program string, args ...string) {
	cmd, log := p.command(program, args...), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = log, log
	p.must(cmd.Start())
	p.Cleanup(func() {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); p.Failed() {
			p.Logf("%s:\n%s", program, tail(log.String()))
		}
	})
}

func tail(log string) string { return log[max(0, len(log)-1500):] }

func (p *plane) succeed(cmd *exec.Cmd) string {
	p.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		p.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
	return string(out)
}

func (p *plane) run(program string, args ...string) string {
	p.Helper()
	return p.succeed(p.command(program, args...))
}

func (p *plane) apply(format string, args ...any) {
	p.Helper()
	cmd := p.command("kubectl", "create", "--validate=false", "-f", "-")
	cmd.Stdin = strings.NewReader("---\n" + fmt.Sprintf(format, args...))
	p.succeed(cmd)
}

type object = map[string]any

// call sends and receives JSON.
func (p *plane) call(method, path string, body object, answer any) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(context.Background(), method, "https://127.0.0.1:"+p.port+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	} else if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}
