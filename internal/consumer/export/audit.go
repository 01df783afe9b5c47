package export

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/table"
)

// WriteAuditLog writes the audit events in query's range as CSV, or as JSON Lines.
func WriteAuditLog(ctx context.Context, c *client.Client, query client.Query, isJSON bool, output io.Writer) error {
	if isJSON {
		return c.ReadAuditLog(ctx, query.From, query.To, func(event *apiv1.AuditEvent) error {
			text, err := protojson.Marshal(event)
			return cmp.Or(err, json.NewEncoder(output).Encode(json.RawMessage(text)))
		})
	}
	writer := Options{}.newCSVWriter(output)
	// The header stays in the buffer, so that a refusal writes nothing.
	_ = writer.Write([]string{
		"time", "twin", "kind", "actor", "session", "address", "method", "site", "request_id", "details", "error",
		"omitted_count",
	})
	hasEvents := false
	err := c.ReadAuditLog(ctx, query.From, query.To, func(e *apiv1.AuditEvent) error {
		cells := []string{
			e.Time.AsTime().Format(TimeLayout), e.Twin, e.Kind, e.Actor, e.Session, e.Address, e.Method, e.Site,
			e.RequestId, e.Details, e.Error, strconv.FormatUint(e.OmittedCount, 10),
		}
		for index, cell := range cells {
			cells[index] = table.EscapeFormula(cell)
		}
		hasEvents = true
		return writer.Write(cells)
	})
	if err == nil || hasEvents {
		writer.Flush()
	}
	return cmp.Or(err, writer.Error())
}
