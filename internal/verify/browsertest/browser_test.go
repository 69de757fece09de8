package browsertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "the absolute path of a directory in which to save pictures of the page")

const patience = 40 * time.Second

// tab is a page in a browser of its own.
type tab struct {
	*testing.T
	ctx context.Context
}

func findChromium(t *testing.T) string {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("the page's tests need chromium on the PATH")
	}
	return path
}

func openTab(t *testing.T, url string, extra ...chromedp.ExecAllocatorOption) *tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extra...)...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)); err != nil {
		t.Fatal(err)
	}
	b := &tab{t, ctx}
	b.do(chromedp.Navigate(url))
	evaluate[bool](b, `window.mishaps = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"])
			addEventListener(type, (e) => mishaps.push(type + ": " + (e.message ?? e.reason ?? e.violatedDirective)));
		true`)
	t.Cleanup(func() {
		if mishaps := evaluate[[]string](b, `window.mishaps ?? []`); len(mishaps) > 0 {
			t.Errorf("in the page: %q", mishaps)
		}
	})
	return b
}

func run[T any](b *tab, action chromedp.Action[T]) T {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, action)
	if err != nil {
		b.Fatal(err)
	}
	return value
}

func evaluate[T any](b *tab, expression string) T {
	b.Helper()
	return run(b, chromedp.Evaluate[T](expression))
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	run(b, chromedp.Steps(steps...))
}

func (b *tab) click(selector string) {
	b.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b *tab) write(selector, text string) {
	b.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// until waits for an expression to hold. In it, all(selector) is an array of the elements that are displayed.
func (b *tab) until(expression string) {
	b.Helper()
	script := `((all) => Boolean(` + expression + `))((s) => [...document.querySelectorAll(s)].filter((e) => e.checkVisibility()))`
	for deadline := time.Now().Add(patience); !evaluate[bool](b, script); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("never true: %s\n%.1500s", expression, evaluate[string](b, `document.body.innerText`))
		}
	}
}

// shows waits until an element has the text.
func (b *tab) shows(selector, text string) {
	b.Helper()
	b.until(fmt.Sprintf(`all(%q).some((e) => e.textContent.includes(%s))`, selector, strconv.Quote(text)))
}

func (b *tab) photograph(name string) {
	b.Helper()
	if *screenshots == "" {
		return
	}
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), run(b, chromedp.FullScreenshot(100)), 0o600); err != nil {
		b.Fatal(err)
	}
}
