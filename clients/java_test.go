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

	paid := []string{"auto-commit", "prepared-batch", "sql", "savepoint", "followed", "exported", "after-read-only", "copy-in-a-transaction",
		"started-and-committed", "started-and-rolled-back", "started-and-switched", "after-a-refused-rollback"}
	unpaid := []string{"rolled-back", "closed", "no-transaction", "not-followed", "released-after-a-switch", "released-after-a-refused-commit"}
	ticketless := []string{"lone-statement", "lone-prepared", "lone-batch", "lone-call", "one-text", "prepared-early", "prepared-early-and-unwrapped",
		"lone-by-a-pooler", "lone-after-a-reset"}
	unmarked := []string{"result-set", "backslash", "copy", "deferred", "copy-by-a-pooler", "copy-after-a-reset"}
	astray := []string{"pooled", "unwrapped", "paid-in-a-pool", "lone-in-a-pool", "stranger", "stranger-after-unwrap"}
	till := exec.CommandContext(t.Context(), command[0], slices.Concat(command[1:], paid, unpaid, ticketless, unmarked, astray)...)
	pooler := db.Pooler("default_pool_size = 1\nignore_startup_parameters = extra_float_digits")
	till.Env = append([]string{"ROVE_URL=" + node.URL, "DATABASE=" + db.URL, "POOLER=" + pooler.URL}, access...)
	if out, err := till.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, parcel := range paid {
		localtest.Want(t, node, parcel, "ordered-first", verdict.Satisfied)
		localtest.Want(t, node, parcel, "paid-first", verdict.Satisfied)
	}
	for _, parcel := range unpaid {
		localtest.Want(t, node, parcel, "paid-first", verdict.Violated)
	}
	localtest.Want(t, node, "paid-in-a-pool", "ordered-first", verdict.Inconclusive)
	localtest.Want(t, node, "paid-in-a-pool", "paid-first", verdict.Inconclusive)
	localtest.Want(t, node, "pooled", "paid-first", verdict.Inconclusive)
	localtest.Want(t, node, "unwrapped", "paid-first", verdict.Inconclusive)
	for _, parcel := range ticketless {
		localtest.Want(t, node, parcel, "ordered-first", verdict.Inconclusive)
	}
	localtest.Want(t, node, "lone-in-a-pool", "ordered-first", verdict.Inconclusive)
	localtest.Want(t, node, "stranger", "ordered-first", verdict.Violated)
	localtest.Want(t, node, "migrated", "ordered-first", verdict.Violated)
	localtest.Want(t, node, "plain-after-a-flow", "ordered-first", verdict.Violated)
	if _, err := pooler.DB.Exec("INSERT INTO payments VALUES ('of-another-program')"); err != nil {
		t.Fatal(err)
	}
	localtest.Want(t, node, "of-another-program", "ordered-first", verdict.Violated)
	for parcel, wrong := range map[string]verdict.Outcome{
		"result-set": verdict.Violated, "backslash": verdict.Violated, "copy": verdict.Violated, "deferred": verdict.Violated,
		"copy-by-a-pooler": verdict.Violated, "copy-after-a-reset": verdict.Violated, "migrated-prepared": verdict.Inconclusive,
	} {
		t.Run(parcel, func(t *testing.T) {
			var broken error
			if localtest.Verdict(t, node, parcel, "ordered-first").Outcome == wrong {
				broken = errors.New("the mark does not show whether the statement has a flow")
			}
			known.Bug(t, broken, "the mark does not show")
		})
	}
	t.Run("BEGIN under auto-commit and COMMIT on the driver's own connection", func(t *testing.T) {
		var broken error
		if localtest.Verdict(t, node, "stranger-after-unwrap", "ordered-first").Outcome == verdict.Satisfied {
			broken = errors.New("a trigger's event follows an unrelated flow")
		}
		known.Bug(t, broken, "follows an unrelated flow")
	})
	t.Run("a trigger under auto-commit", func(t *testing.T) {
		var broken error
		if localtest.Verdict(t, node, "lone-statement", "ordered-first").Outcome != verdict.Satisfied {
			broken = errors.New("its event is unsure")
		}
		known.Bug(t, broken, "is unsure")
	})
	t.Run("an event after a trigger under auto-commit", func(t *testing.T) {
		var broken error
		if localtest.Verdict(t, node, "lone-statement", "paid-first").Outcome == verdict.Violated {
			broken = errors.New("the flow misses the trigger's event")
		}
		known.Bug(t, broken, "the flow misses")
	})
}
