package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// SetLabels replaces the plan's labels. A stream whose selection changes continues with a snapshot.
func (s *Server) SetLabels(labels label.Index) { s.labels.Store(&labels) }

// GetLabels returns the argument of the last SetLabels.
func (s *Server) GetLabels() label.Index { return *s.labels.Load() }

// resolveLabels returns t for the present labels of its site.
func (s *Server) resolveLabels(t *selection.Target) *selection.Target {
	return t.ResolveLabels(s.GetLabels().GetSite(t.Site))
}

// checkLabelNames fails unless each of names is a label of some device that the caller may read. A misspelled name
// would otherwise make != select every device.
func (s *Server) checkLabelNames(c *caller, names []string) error {
	for site, labels := range s.GetLabels() {
		for index := 0; len(names) > 0 && index < len(labels.Devices) && c.mayAccess(site); index++ {
			names = slices.DeleteFunc(names, func(name string) bool { return labels.Devices[index].Labels[name] != "" })
		}
	}
	if len(names) > 0 {
		return apierror.New(connect.CodeNotFound, "no device has the label %.80q", names[0])
	}
	return nil
}

// checkGroupNames validates GetAggregateRequest.GroupBy.
func (s *Server) checkGroupNames(c *caller, names []string) error {
	if len(names) > label.MaxCount {
		return apierror.New(connect.CodeInvalidArgument, "group_by has %d names; the limit is %d", len(names),
			label.MaxCount)
	}
	return s.checkLabelNames(c, slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return name == "site" || name == "device"
	}))
}

// checkSelectors fails if a label selector among texts, which are valid, selects no device.
func (s *Server) checkSelectors(c *caller, texts []string) error {
	for _, text := range texts {
		if !pattern.Glob(text).HasLabels() {
			continue
		}
		p, _ := pattern.Parse(text)
		if err := s.checkLabelNames(c, p.ListLabelNames()); err != nil {
			return err
		}
		if !slices.ContainsFunc(s.backend.ListSites(), func(placement Placement) bool {
			return p.Site.Match(placement.Site) && c.mayAccess(placement.Site) &&
				len(p.ResolveLabels(s.GetLabels().GetSite(placement.Site))) > 0
		}) {
			return apierror.New(connect.CodeNotFound, "pattern %q: no device has these labels", p)
		}
	}
	return nil
}

// ListLabels implements TwinService.
func (s *Server) ListLabels(ctx context.Context, request *apiv1.ListLabelsRequest) (*apiv1.ListLabelsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	response := &apiv1.ListLabelsResponse{}
	for _, t := range targets {
		selector := selection.NewSelector(t.Patterns)
		for _, device := range t.Labels.Devices {
			if len(device.Labels) > 0 && len(selector.ListGlobs(device.Name)) > 0 {
				response.Devices = append(response.Devices,
					&apiv1.DeviceLabels{Site: t.Site, Device: device.Name, Labels: device.Labels})
			}
		}
	}
	return response, err
}
