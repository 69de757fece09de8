package kubetest

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/verify/pgtest"
)

const restarted, handedOver = "stopping for a restart", "handed everything over"

func TestTheChartRollsOutGrowsAndShrinksUnderLoad(t *testing.T) {
	var heard sync.Map
	var distinct atomic.Int64
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, again := heard.Swap(request.Header.Get("Idempotency-Key"), true); !again {
			distinct.Add(1)
		}
	}))
	t.Cleanup(webhook.Close)
	r := prepare(t)
	db := pgtest.Start(t, "")
	r.addSecret("hook", "ROVE_TOKEN="+readToken, "ROVE_FORWARD_WEBHOOK="+webhook.URL)
	r.addSecret("shop", "ROVE_TOKEN="+emitToken, "ROVE_OUTBOX_DATABASE="+db.URL)
	r.run("kubectl", "label", "node", "east1", "north1", "west1", "runs=services")
	install := func() {
		r.set("image=registry.example/rove:1", "holders.replicas=5", "holders.minReadySeconds=2", "flags={--shards=64}", "agents.nodeSelector.runs=services",
			"forwarders.hook.secret=hook", "relays.shop.secret=shop", "relays.shop.replicas=1")
	}
	install()
	r.settle(5)
	r.await("agent", 3)
	r.checkProfileIsEnforced()

	endLoad := r.startLoad()
	r.eventually("verdicts are forwarded", func() error { return unless(distinct.Load() > 0, "none has come") })
	r.rollOut()
	r.evictTwo()
	r.scale()
	r.scaleAwayAPodThatIsDown()
	violations := endLoad()
	r.eventually("every violation is forwarded", func() error {
		return unless(distinct.Load() == violations, "%d of %d have come", distinct.Load(), violations)
	})
	forwarder := r.await("forward-hook", 1)[0]
	r.awaitMetric(forwarder, "rove_forward_delivered_total", func(n float64) bool { return n > 0 })
	r.must(unless(strings.Contains(forwarder.log(), `"resuming":true`), "the forwarder lost its cursor in the rollout"))
	r.checkRelay(db)

	r.run("kubectl", "scale", "statefulset/rove", "--replicas=0")
	r.await("holder", 0)
	r.run("kubectl", "scale", "statefulset/rove", "--replicas=5")
	r.settle(5)
	r.run("helm", "uninstall", "rove")
	r.await("holder", 0)
	r.await("agent", 0)
	install()
	r.settle(5)
	kept := strings.Count(r.succeed(r.operate("verdicts", "--outcome=violated")), `"outcome":"violated"`)
	r.must(unless(int64(kept) == violations, "%d of %d violations outlived two stops", kept, violations))
}

func (r release) checkProfileIsEnforced() {
	out, err := r.command("kubectl", "run", "careless", "--image=none", "--dry-run=server").CombinedOutput()
	r.must(unless(err != nil && strings.Contains(string(out), `violates PodSecurity "restricted`), "a careless pod got: %s", out))
}

func (r release) rollOut() {
	before, holders, agents := r.settle(5), r.pods("holder"), r.pods("agent")
	copied := r.copiedBy(func() {
		r.set("image=registry.example/rove:2")
		r.awaitStop(restarted, holders...)
		r.awaitStop(handedOver, agents...)
		after := r.settle(5)
		r.must(unless(maps.Equal(before, after), "a rollout changed the seats from %v to %v", before, after))
	})
	r.must(unless(copied == 0, "a rollout copied %v bytes", copied))
}

// evictTwo does what draining two machines would.
func (r release) evictTwo() {
	evict := func(name string) error {
		return r.call(http.MethodPost, core+"/pods/"+name+"/eviction", object{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": object{"name": name}}, nil)
	}
	first := r.holders(0)
	copied := r.copiedBy(func() {
		r.eventually("one holder may be evicted", func() error { return evict("rove-0") })
		err := evict("rove-1")
		r.must(unless(err != nil && strings.Contains(err.Error(), "disruption budget"), "a second eviction got: %v", err))
		r.awaitStop(restarted, first...)
		r.settle(5)
	})
	r.must(unless(copied == 0, "an eviction copied %v bytes", copied))
}

func (r release) scale() {
	staying := r.pods("holder")
	r.set("holders.replicas=8")
	r.settle(8)
	going := r.holders(5, 6, 7)
	copied := r.copiedBy(func() {
		r.set("holders.replicas=5")
		r.awaitStop(handedOver, going...)
		r.settle(5)
	})
	r.must(unless(copied > 0, "no copy was counted in a scale-down, so the count shows nothing"))

	r.run("kubectl", "scale", "statefulset/rove", "--replicas=6") // it returns with its old volume
	r.settle(6)
	going = r.holders(5)
	r.run("kubectl", "scale", "statefulset/rove", "--replicas=5")
	r.awaitStop(handedOver, going...)
	r.settle(5)
	r.must(unless(slices.Equal(staying, r.pods("holder")), "scaling restarted other pods"))
}

func (r release) scaleAwayAPodThatIsDown() {
	r.run("kubectl", "scale", "statefulset/rove", "--replicas=6")
	r.set("holders.replicas=6")
	r.settle(6)
	down := r.holders(5)
	r.run("kubectl", "cordon", "--selector=kubernetes.io/hostname")
	r.run("kubectl", "delete", "pod", "rove-5", "--wait=false")
	r.awaitStop(restarted, down...)
	r.run("helm", "upgrade", "rove", chart, "--reuse-values", "--set=holders.replicas=5", "--force-conflicts")
	r.succeed(r.operate("node", "remove", "rove-5", "--timeout="+patience.String()))
	r.run("kubectl", "uncordon", "--selector=kubernetes.io/hostname")
	r.settle(5)
}

func (r release) checkRelay(db *pgtest.Server) {
	relay := r.await("relay-shop", 1)[0]
	db.Exec(`SELECT rove.emit('parcel', 'relayed', 'weighed')`)
	r.awaitMetric(relay, "rove_outbox_relayed_total", func(n float64) bool { return n == 1 })
	r.succeed(r.operate("status", "parcel", "relayed"))
	r.awaitMetric(relay, "rove_outbox_oldest_seconds", func(age float64) bool { return age < 1 })
	db.Exec(`SELECT rove.emit('ruleless', 'waits', 'made')`)
	r.awaitMetric(relay, "rove_outbox_oldest_seconds", func(age float64) bool { return age > 2 })
}

func TestTheChartRunsInOneZoneBehindAMesh(t *testing.T) {
	r := release{startKubelet(startPlane(t))}
	r.addMachines(3, "only")
	r.addSecret("rove", "admin-tokens="+adminToken, "emit-tokens=", "read-tokens="+readToken, "set-tokens=", "cluster-keys=the-key-of-this-cluster")
	r.set("image=registry.example/rove:1", "holders.replicas=3", "holders.zoneLabel=", "tls.byMesh=true", "agents.enabled=false", "setTokens=true")
	holders := r.await("holder", 3)
	_, err := metric("http://"+holders[0].address("api"), "rove_ready")
	r.must(err)
	r.must(unless(!strings.Contains(r.run("helm", "get", "manifest", "rove"), "ClusterRole"), "it asks for rights beyond its namespace"))
}

// The stand-in for the kubelet runs one container in a pod, so only the API server sees this one.
func TestASidecarsPatchFitsARestrictedPod(t *testing.T) {
	p := startPlane(t)
	p.run("helm", "install", "rove", chart, "--set=image=rove,sidecars.shop.container=shop,sidecars.shop.secret=rove-shop")
	p.apply(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "shop"}, "spec": {"replicas": 1, "selector": {"matchLabels": {"app": "shop"}},
		"template": {"metadata": {"labels": {"app": "shop"}}, "spec": {"containers": [{"name": "shop", "image": "shop", "securityContext":
		{"runAsNonRoot": true, "allowPrivilegeEscalation": false, "capabilities": {"drop": ["ALL"]}, "seccompProfile": {"type": "RuntimeDefault"}}}]}}}}`)
	p.run("kubectl", "patch", "deployment", "shop", "--patch", p.run("kubectl", "get", "configmap", "rove-sidecar-shop", "-o", "jsonpath={.data.patch}"))
	const fields = "{range .items[*].spec}{.initContainers[0].args[0]} {.initContainers[0].restartPolicy} {.containers[*].image} {.containers[0].env[0].value};{end}"
	p.eventually("a pod has the sidecar", func() error {
		got := p.run("kubectl", "get", "pods", "-l", "app=shop", "-o", "jsonpath="+fields)
		return unless(strings.Contains(got, "agent Always shop /rove-spool;"), "the pods have %q", got)
	})
}

func TestBadValuesAreNamed(t *testing.T) {
	p := findPrograms(t)
	p.run("helm", "lint", "--strict", chart, "--set=image=rove")
	for value, want := range map[string]string{
		"image=":                      "set image",
		"holders.replicas=2":          "/holders/replicas",
		"holders.replica=7":           "'replica' not allowed",
		"holders.memoryMiB=1Gi":       "/holders/memoryMiB",
		"holders.disk=20":             "/holders/disk",
		"agents.memoryMiB=64":         "/agents/memoryMiB",
		"flags={--memory=1GiB}":       "take --memory=1GiB out of flags",
		"holders.flags={--zone=a}":    "take --zone=a out of flags",
		"relays.shop.replicas=2":      "missing property 'secret'",
		"forwarders.My_Hook.secret=s": "My_Hook",
		"forwarders." + strings.Repeat("a", 40) + ".secret=s": "over 52 characters",

		"holders.flags={--retain=48h}":        "move --retain=48h",
		"agents.flags={--pending-timeout=1m}": "move --pending-timeout=1m",
		"holders.flags={--no-shards}":         "take --no-shards out",
		"agents.flags={--stays}":              "take --stays out",

		"forwarders.a.secret=s,forwarders.a.flags={--cursor=c}": "take --cursor=c out",
	} {
		out, err := p.command("helm", "template", "rove", chart, "--set=image=rove", "--set="+value).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %.300s", value, err, out)
		}
	}
}
