package main

import (
	"strings"

	"github.com/spf13/cobra"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

func newSitesCommand() *cobra.Command {
	request := &apiv1.GetFleetOverviewRequest{}
	command := attachReader(&cobra.Command{
		Use: "sites [SITE]", Short: "Print each site's power, stale devices and worst alarm",
		Args: cobra.MaximumNArgs(1),
	}, func(r *reader) error {
		request.Site = strings.Join(r.arguments, "")
		response, err := r.client.GetFleetOverview(r.ctx, request)
		r.printer.PrintSiteOverviews(response.GetSites())
		return err
	})
	command.Flags().StringSliceVar(&request.PowerChannels, "power", nil,
		"a device's power is the first of these channels that it has (default active_power)")
	return command
}
