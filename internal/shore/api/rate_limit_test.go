package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/api/live"
)

type emptyBackend struct{}

func (emptyBackend) ListUnreadyRemovedSites() []*apiv1.SiteError { return nil }

func (emptyBackend) ListSites() []Placement { return nil }

func (emptyBackend) GetReplica(string) (live.Replica, bool) { return nil, false }

func TestRequestRateIsLimitedPerToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{Backend: emptyBackend{}, Tokens: []config.Token{
			{Name: "busy", SHA256: config.HashSecret("busy"), Role: config.RoleRead},
			{Name: "other", SHA256: config.HashSecret("other"), Role: config.RoleRead},
		}})
		expectReply := func(secret string, expectedStatus int, expectedText string) {
			request, err := http.NewRequest(http.MethodPost, twinsyncv1connect.TwinServiceListSitesProcedure,
				strings.NewReader("{}"))
			if err != nil {
				t.Fatal(err)
			}
			request.Header.Set("Authorization", "Bearer "+secret)
			reply := httptest.NewRecorder()
			s.ServeHTTP(reply, request)
			if reply.Code != expectedStatus ||
				!strings.Contains(reply.Body.String(), expectedText) {
				t.Fatalf("got status %d and body %s, expected %d and %q", reply.Code, reply.Body, expectedStatus,
					expectedText)
			}
		}
		for range maxRequestRate {
			expectReply("busy", http.StatusOK, "sites")
		}
		expectReply("busy", http.StatusTooManyRequests,
			`"resource_exhausted","message":"token \"busy\" has exceeded 50000 requests a second`)
		expectReply("other", http.StatusOK, "sites")
		time.Sleep(time.Millisecond)
		expectReply("busy", http.StatusOK, "sites")
	})
}
