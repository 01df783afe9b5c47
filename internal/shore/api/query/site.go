// Package query reads the past of one replica: samples, windows and announcements.
package query

import (
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// Site answers requests for the history of one replica.
type Site struct {
	*live.Site
	Admission *admission.Controller
}
