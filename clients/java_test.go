package clients_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

const javaRules = `
entity: parcel
rules:
  - {name: ordered-first, when: paid, require: ordered}
  - {name: paid-first, when: released, require: paid}
`

const javaSchema = `
CREATE TABLE payments (parcel text PRIMARY KEY);
CREATE FUNCTION paid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('parcel', NEW.parcel, 'paid'); RETURN NULL; END $$;
CREATE TRIGGER paid AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION paid();
CREATE TABLE deferred (parcel text);
CREATE CONSTRAINT TRIGGER paid AFTER INSERT ON deferred INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION paid();`

// loopbackCertificate writes httptest's certificate and its key to one file.
func loopbackCertificate(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "node.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// The program reaches its node with TLS and a token, and ends without closing its client.
func TestAJavaProgramFollowsWhatItCommitsOverJDBC(t *testing.T) {
	t.Parallel()
	command, db := localtest.BuildJavaService(t, "Till"), pgtest.Start(t, javaSchema)
	const token = "a-token-that-is-long-enough-for-a-cluster"
	certificate := loopbackCertificate(t)
	node := local.StartTest(t, local.Options{Nodes: 3, Token: token, TLSCert: certificate, TLSKey: certificate}).Nodes[0]
	if _, err := node.Client().PutRules(t.Context(), []byte(javaRules)); err != nil {
		t.Fatal(err)
	}
	access := []string{"ROVE_TOKEN=" + token, "SSL_CERT_FILE=" + certificate}
	db.RelayEnv = access
	db.Relay(node.URL)

	pooler := db.Pooler("default_pool_size = 1\nignore_startup_parameters = extra_float_digits")
	run := func(parcels ...[]string) {
		till := exec.CommandContext(t.Context(), command[0], slices.Concat(command[1:], slices.Concat(parcels...))...)
		till.Env = append([]string{"ROVE_URL=" + node.URL, "DATABASE=" + db.URL, "POOLER=" + pooler.URL}, access...)
		if out, err := till.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	want := func(rule string, outcome verdict.Outcome, parcels ...string) {
		for _, parcel := range parcels {
			localtest.Want(t, node, parcel, rule, outcome)
		}
	}

	paid := []string{"auto-commit", "prepared-batch", "sql", "savepoint", "followed", "exported", "after-read-only", "copy-in-a-transaction",
		"started-and-committed", "started-and-rolled-back", "started-and-switched", "after-a-refused-rollback",
		"added-to-a-batch", "added-as-text", "after-a-setting", "between-texts", "inserted-row", "isolated", "isolated-in-a-batch"}
	unpaid := []string{"rolled-back", "closed", "no-transaction", "not-followed", "released-after-a-switch", "released-after-a-refused-commit"}
	strangers := []string{"stranger", "stranger-after-unwrap"}
	run(paid, unpaid, strangers, []string{"pooled", "unwrapped", "left-open"})
	want("ordered-first", verdict.Satisfied, paid...)
	want("paid-first", verdict.Satisfied, paid...)
	want("paid-first", verdict.Violated, unpaid...)
	want("ordered-first", verdict.Violated, strangers...)
	want("paid-first", verdict.Inconclusive, "pooled", "unwrapped", "left-open")
	want("ordered-first", verdict.Inconclusive, "left-open")

	// These have no seal. The first makes their type known.
	run([]string{"migrations"})
	localtest.AwaitConnector(t, node)
	unsealed := []string{"lone-statement", "lone-prepared", "lone-batch", "lone-call", "one-text", "prepared-early", "prepared-early-and-unwrapped",
		"lone-by-a-pooler", "lone-after-a-reset", "result-set", "backslash", "copy", "deferred", "copy-by-a-pooler", "copy-after-a-reset",
		"paid-in-a-pool", "lone-in-a-pool"}
	run(unsealed)
	want("ordered-first", verdict.Inconclusive, unsealed...)
	want("paid-first", verdict.Inconclusive, unsealed...)
	want("ordered-first", verdict.Violated, "migrated", "migrated-prepared", "plain-after-a-flow")
	var broken error
	if localtest.Verdict(t, node, "lone-statement", "ordered-first").Outcome != verdict.Satisfied {
		broken = errors.New("a trigger's event under auto-commit is unsure")
	}
	known.Bug(t, broken, "is unsure")
}
