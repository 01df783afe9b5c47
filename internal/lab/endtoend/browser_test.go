//go:build browser

package endtoend_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
)

// startBrowser starts the Chromium on PATH. Each openPage call on its context opens a window.
func startBrowser(t testing.TB) context.Context {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("start Chromium: %v", err)
	}
	return ctx
}

// startDemoUntilCleanup runs `twinsync demo` with arguments.
func startDemoUntilCleanup(t testing.TB, arguments ...string) *runfile.Run {
	t.Helper()
	demo, run := startDemo(t, t.TempDir(), arguments...)
	t.Cleanup(func() {
		_ = demo.Process.Signal(os.Interrupt) // The end of the test's context may have ended it.
		_ = demo.Wait()
		waitForExit(t, run.Processes...)
	})
	return run
}

// serveDashboard returns the URL of a page for a cluster whose log the test writes.
func serveDashboard(t testing.TB, c *apitest.Cluster) string {
	return serveDashboardWithToken(t, c, apitest.ScopedToken)
}

func serveDashboardWithToken(t testing.TB, c *apitest.Cluster, token string) string {
	routes := http.NewServeMux()
	routes.Handle("/", dashboard.NewHandler(""))
	routes.Handle("/twinsync.v1.TwinService/", c.Nodes[0].Server)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL + "/#token=" + token
}

func newSingleNodeCluster(t testing.TB) *apitest.Cluster {
	return apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
}

// page is one browser window. An uncaught exception or a policy violation in it fails the test.
type page struct {
	t   testing.TB
	ctx context.Context
}

func openPage(browser context.Context, t testing.TB, url string) *page {
	t.Helper()
	// A browser context of its own gives the page its own connections, like another operator's.
	ctx, closePage := chromedp.NewContext(browser, chromedp.WithNewBrowserContext())
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("browser console: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closePage()
		<-done
	})
	p := &page{t, ctx}
	p.runActions(chromedp.EmulateViewport(1600, 950), chromedp.Navigate(url))
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

func evaluate[Result any](p *page, expression string) Result {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[Result](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		p.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return result
}

// readTexts returns the visible text of each match of selector, with its white space normalized.
func (p *page) readTexts(selector string) ([]string, error) {
	texts, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]string](
		fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)`,
			selector)))
	for index, text := range texts {
		texts[index] = strings.Join(strings.Fields(text), " ")
	}
	return texts, err
}

// readText returns the visible text of the first match of selector.
func (p *page) readText(selector string) string {
	p.t.Helper()
	return evaluate[string](p, fmt.Sprintf(`document.querySelector(%q).innerText`, selector))
}

// waitForText waits until the matches of selector, joined by "|", match pattern as a whole.
func (p *page) waitForText(selector, pattern string) {
	p.t.Helper()
	expected := regexp.MustCompile("^(?:" + pattern + ")$")
	waitUntil(p.t, func() error {
		texts, err := p.readTexts(selector)
		if text := strings.Join(texts, "|"); err == nil && !expected.MatchString(text) {
			return fmt.Errorf("%s shows %q, expected %s", selector, text, expected)
		}
		return err
	})
}

func getDashboardURL(run *runfile.Run, replicaIndex int) string {
	return run.API[replicaIndex] + "/#token=" + run.Token
}

func (p *page) click(selector string) {
	p.t.Helper()
	p.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (p *page) typeText(selector, text string) {
	p.t.Helper()
	p.runActions(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// replaceText sets an input in one step, so that the page sees no partial text.
func (p *page) replaceText(selector, text string) {
	p.t.Helper()
	p.waitForElement(selector)
	evaluate[bool](p, fmt.Sprintf(`((input) => (input.value = %q, input.dispatchEvent(new Event("input"))))(
		document.querySelector(%q))`, text, selector))
}

// waitForElement is for a plot, which exists only once its history has arrived.
func (p *page) waitForElement(selector string) {
	p.t.Helper()
	p.runActions(chromedp.WaitReady(chromedp.CSS(selector)))
}
