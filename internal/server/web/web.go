// Package web holds the page that every node serves.
//
// A browser can't send a bearer token when it loads a page or its scripts. So the page is one
// document with no data in it, which asks for the token and then calls the HTTP interface.
//
// After a change of its source, in the directory page, run these from here:
//
//	npm ci && npm run check                                      # types and formatting
//	cd ../../verify/browsertest && go test                       # needs chromium on the PATH
//	go test -run Screenshot -screenshots "$PWD/../../../docs"    # docs/page.png, in 9 minutes
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

//go:embed page
var files embed.FS

// scripts are joined in this order, and share one scope.
var scripts = []string{
	"dom.js", "address.js", "api.js", "resolve.js", "filters.js", "chart.js", "trend.js", "feed.js", "map.js", "overview.js", "diagram.js", "explanation.js", "main.js",
}

type document struct{ html, policy string }

var page = sync.OnceValue(func() document {
	style, script := read("style.css"), read(scripts...)
	return document{
		html: strings.NewReplacer(
			"<!-- style -->", "<style>"+style+"</style>",
			"<!-- script -->", `<script type="module">`+script+"</script>",
		).Replace(read("index.html")),
		policy: "default-src 'none'; script-src " + hashSource(script) + "; style-src " + hashSource(style) +
			"; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'" +
			"; require-trusted-types-for 'script'; trusted-types 'none'",
	}
})

// read joins embedded files. A browser hashes them without the carriage returns that a checkout may add.
func read(names ...string) string {
	var text strings.Builder
	for _, name := range names {
		content, err := files.ReadFile("page/" + name)
		if err != nil {
			panic(err) // the name is a constant
		}
		text.Write(content)
	}
	return strings.ReplaceAll(text.String(), "\r\n", "\n")
}

func hashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// Write answers with the page. It is the same whatever the status.
func Write(w http.ResponseWriter, status int) {
	doc, header := page(), w.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Length", strconv.Itoa(len(doc.html)))
	header.Set("Content-Security-Policy", doc.policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, doc.html) // the caller may have gone
}
