package web_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

var screenshotDirectory = flag.String("screenshot-directory", "", "save a screenshot of each page in this directory")

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
	// errorRecorder runs before the scripts of each document.
	errorRecorder = `
		const record = (message) => sessionStorage.errors = (sessionStorage.errors ?? "") + message + "\n";
		addEventListener("error", (event) => record(event.message));
		addEventListener("unhandledrejection", (event) => record(event.reason));
		addEventListener("securitypolicyviolation", (event) => record(event.violatedDirective + " " + event.blockedURI));`
)

// browser is a headless Chromium with its own profile.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser skips the test if Chromium is missing, unless PGLAND_TEST_REQUIRE_ALL
// is set. The test fails if a script throws or violates the Content-Security-Policy.
func newBrowser(t *testing.T) *browser {
	t.Helper()
	path, err := exec.LookPath(cmp.Or(os.Getenv("PGLAND_TEST_CHROMIUM"), "chromium"))
	if err != nil && os.Getenv("PGLAND_TEST_REQUIRE_ALL") == "" {
		t.Skipf("install the package chromium, or set PGLAND_TEST_CHROMIUM: %v", err)
	}
	require.NoError(t, err)
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun, chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	}
	for _, name := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage"} {
		options = append(options, chromedp.Flag(name, true))
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*waitTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	b := &browser{t: t, ctx: ctx}
	b.runActions(chromedp.EmulateViewport(1280, 720))
	_, err = chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: "{" + errorRecorder + "}"})
	require.NoError(t, err)
	t.Cleanup(func() { assert.Empty(t, b.evaluate(`sessionStorage.errors ?? ""`), "errors in the page") })
	return b
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// evaluate returns the value of a JavaScript expression or promise as a string.
func (b *browser) evaluate(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return value
}

// waitUntil evaluates a JavaScript expression until isExpected accepts its value.
func (b *browser) waitUntil(description, expression string, isExpected func(value string) bool) {
	b.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for {
		// The evaluation fails while a new document loads.
		value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
		if err == nil && isExpected(value) {
			return
		}
		if time.Now().After(deadline) {
			require.FailNow(b.t, "timeout", "expected %s (error: %v):\n%s", description, err, value)
		}
		time.Sleep(pollInterval)
	}
}

// waitForText waits until the page's visible text contains every expected text.
func (b *browser) waitForText(expectedTexts ...string) {
	b.t.Helper()
	for _, expected := range expectedTexts {
		b.waitUntil(fmt.Sprintf("%q in the page", expected), `document.body.innerText`, func(text string) bool { return strings.Contains(text, expected) })
	}
}

// useElement waits until a user could point at the element that selector matches, and then
// runs statements, which name it node. The page replaces its elements whenever a poll returns,
// so one script finds, tests and uses the element. chromedp's own actions keep a node ID between calls.
func (b *browser) useElement(selector, statements string) {
	b.t.Helper()
	b.waitUntil("a usable element "+selector, fmt.Sprintf(`(() => {
		const node = document.querySelector(%s);
		if (!node || node.disabled) return "It is absent or disabled. " + document.body.innerText;
		node.scrollIntoView({block: "center"});
		const [box] = node.getClientRects();
		if (!box || !node.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))) return "It is hidden or covered.";
		%s;
		return "";
	})()`, b.quoteString(selector), statements), func(blocker string) bool { return blocker == "" })
}

func (b *browser) quoteString(text string) string {
	literal, err := json.Marshal(text)
	require.NoError(b.t, err)
	return string(literal)
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.useElement(selector, "node.focus(); node.click()")
}

func (b *browser) setValue(selector, value string) {
	b.t.Helper()
	b.useElement(selector, fmt.Sprintf(`node.value = %[1]s; if (node.value !== %[1]s) return "It has another value."`, b.quoteString(value)))
}

// clickAndConfirm clicks a button, and then the confirmation in its dialog, again if the page had not yet shown an earlier change.
func (b *browser) clickAndConfirm(selector string) {
	b.t.Helper()
	b.clickElement(selector)
	b.clickElement("#confirm")
	b.waitUntil("no dialog", `(() => {
		const dialog = document.querySelector("dialog");
		if (dialog?.innerText.includes("confirm again")) dialog.querySelector("#confirm").click();
		return dialog?.outerHTML ?? "";
	})()`, func(text string) bool { return text == "" })
}

func (b *browser) submitToken(token string) {
	b.t.Helper()
	b.setValue("#token", token)
	b.clickElement("#sign-in")
}

func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
}
