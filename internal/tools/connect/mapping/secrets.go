package mapping

import (
	"crypto/tls"
	"fmt"
	"os"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/tools/apiclient"
)

// ReadTLS reads a source's tls field, and the files that it names. Without the field it returns nil.
func ReadTLS(field rules.Field) *tls.Config {
	if !field.Given() {
		return nil
	}
	const pathHint = "name a PEM file, by a path from the working directory"
	f := field.Mapping(`write "tls: {}" to trust the system's certificates`, nil, "ca-file", "cert-file", "key-file")
	config, err := apiclient.Config{CAFile: f["ca-file"].Text()}.TLS()
	if err != nil {
		f["ca-file"].Report(err.Error(), pathHint)
	}
	if config == nil {
		config = new(tls.Config)
	}
	switch cert, key := f["cert-file"], f["key-file"]; {
	case cert.Given() != key.Given():
		field.Report("tls has only one of cert-file and key-file", "give both")
	case cert.Given():
		pair, err := tls.LoadX509KeyPair(cert.Text(), key.Text())
		if err != nil {
			cert.Report(err.Error(), pathHint)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config
}

// ReadSecret returns the value of the environment variable that a field names.
func ReadSecret(field rules.Field) string {
	name := field.Text()
	secret := os.Getenv(name)
	if name != "" && secret == "" {
		// The name is left out, since it may be the secret itself.
		field.Report(fmt.Sprintf("the variable that %s names is not set", field.Name()), "keep the secret in the environment, and write the variable's name here")
	}
	return secret
}
