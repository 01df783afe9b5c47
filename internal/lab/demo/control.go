package demo

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
)

const (
	stormAction = "storm"
	// stormLength is how long a front takes to pass, during which no other starts.
	stormLength = 50 * time.Second
)

// A rain fade leaves half of the link's rate, and at most maxFadeRateKbps.
const (
	maxFadeRateKbps    = 400
	minFadeLossPercent = 5
)

// createFaultEvent returns the event of a dashboard button other than stormAction, for a link with conditions.
func createFaultEvent(name string, conditions linkemu.Conditions) (event workload.Event, found bool) {
	switch name {
	case "rain_fade":
		return workload.Event{
			Action: workload.ActionSetLink, ForS: new(workload.Seconds(30)),
			Link: fmt.Appendf(nil, `{"rate_kbps": %v, "loss_percent": %v, "loss_burst": 4}`,
				min(conditions.RateKbps/2, maxFadeRateKbps), max(conditions.LossPercent, minFadeLossPercent)),
		}, true
	case "link_cut":
		return workload.Event{Action: workload.ActionLinkDown, ForS: new(workload.Seconds(15))}, true
	case "leader_kill":
		return workload.Event{
			Action: workload.ActionKill, Target: workload.TargetActiveReplica, ForS: new(workload.Seconds(10)),
		}, true
	}
	return workload.Event{}, false
}

// control serves the endpoint through which the dashboard injects faults and reads the truth.
type control struct {
	cluster *localcluster.Cluster

	mutex sync.Mutex
	// busyUntil holds when each action that was started ends.
	busyUntil map[string]time.Time
	isStopped bool
	actions   sync.WaitGroup
}

// serveControl returns once ctx has ended and no action is in progress.
func serveControl(ctx context.Context, cluster *localcluster.Cluster, listener net.Listener) error {
	c := &control{cluster: cluster, busyUntil: map[string]time.Time{}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /actions/{name}", func(w http.ResponseWriter, r *http.Request) {
		reply, status, err := c.startAction(ctx, r.PathValue("name"))
		writeReply(w, reply, status, err)
	})
	readings := map[string]*readingSource{}
	for _, site := range cluster.Sites {
		readings[site.Name] = newReadingSource(site.Name, site.Workload, cluster.StartTime)
	}
	routes.HandleFunc("GET /readings", func(w http.ResponseWriter, r *http.Request) {
		// The first site's source refuses the streams of an unknown site.
		site, _, _ := strings.Cut(r.URL.Query().Get("stream"), "/")
		reply, err := cmp.Or(readings[site], readings[cluster.Sites[0].Name]).read(r.URL.Query(), time.Now())
		writeReply(w, reply, http.StatusBadRequest, err)
	})
	server := &http.Server{Handler: requireToken(cluster.Token, routes), ReadHeaderTimeout: 5 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err := server.Serve(listener)
	c.mutex.Lock()
	c.isStopped = true
	c.mutex.Unlock()
	c.actions.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// requireToken admits every origin, because the token, not the origin, is the authority.
func requireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		switch {
		case r.Method == http.MethodOptions:
			w.WriteHeader(http.StatusNoContent)
		case subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1:
			writeReply(w, nil, http.StatusUnauthorized,
				errors.New("the Authorization header must hold the demo's bearer token"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// writeReply sends reply as JSON, or err with errorStatus.
func writeReply(w http.ResponseWriter, reply any, errorStatus int, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		w.WriteHeader(errorStatus)
		reply = map[string]string{"message": err.Error()}
	}
	_ = json.NewEncoder(w).Encode(reply) // It fails only if the client has gone.
}

type actionReply struct {
	DurationS float64 `json:"duration_s"`
}

// startAction returns the remaining time of an action that is in progress, and an HTTP status with its error.
func (c *control) startAction(ctx context.Context, name string) (actionReply, int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	event, isFault := createFaultEvent(name, c.cluster.Sites[0].GetLinkConditions())
	duration := stormLength
	switch {
	case !isFault && name != stormAction:
		return actionReply{}, http.StatusNotFound,
			fmt.Errorf("action %q is not storm, rain_fade, link_cut or leader_kill", name)
	case c.isStopped:
		return actionReply{}, http.StatusConflict, errors.New("the demo is stopping")
	case time.Now().Before(c.busyUntil[name]):
		return actionReply{time.Until(c.busyUntil[name]).Seconds()}, http.StatusOK, nil
	case isFault:
		duration = event.ForS.Duration()
		c.injectFault(ctx, name)
	default:
		if err := c.cluster.TriggerStorm(); err != nil {
			return actionReply{}, http.StatusConflict, err
		}
	}
	c.busyUntil[name] = time.Now().Add(duration)
	return actionReply{duration.Seconds()}, http.StatusOK, nil
}

// injectFault changes the link of every site, or kills the leader of the first.
func (c *control) injectFault(ctx context.Context, name string) {
	for _, site := range c.cluster.Sites {
		event, _ := createFaultEvent(name, site.GetLinkConditions())
		if !c.cluster.Fleet.IsSingleSite {
			event.Site = site.Name
		}
		c.actions.Go(func() {
			if err := c.cluster.Inject(ctx, event); err != nil {
				slog.Error("a dashboard action failed", "action", name, "error", err)
			}
		})
		if !event.ChangesLink() {
			return
		}
	}
}
