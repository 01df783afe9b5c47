package main

import (
	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/consumer/export"
)

func newAuditCommand() *cobra.Command {
	var span rangeFlags
	command := attachReader(&cobra.Command{
		Use: "audit", Short: "Export sign-ins, refusals and changes as CSV", Args: cobra.NoArgs,
		Example: "  twinsync audit --from 90d --token-file admin.token > audit.csv",
	}, func(r *reader) error {
		query, err := span.newQuery(nil)
		if err != nil {
			return err
		}
		return export.WriteAuditLog(r.ctx, r.client, query, r.isJSON, r.command.OutOrStdout())
	})
	span.addTo(command, "")
	return command
}
