package check

import (
	"fmt"
	"slices"
)

// The shares of stream-seconds that define the link rates.
const highFraction, otherFraction = 0.999, 0.99

// Service names a criterion for a link rate. Each includes those before it.
type Service int

const (
	// ServiceNone means that a promise was broken, or that a priority was not fresh.
	ServiceNone Service = iota
	// ServiceSurvival has every priority fresh, with any announced widening and decimation.
	ServiceSurvival
	// ServiceHighNominal has every reading of the high streams, at their nominal bounds.
	ServiceHighNominal
	// ServiceMinimum has every reading of the other streams too.
	ServiceMinimum
	// ServiceNominal has no stream widened.
	ServiceNominal
)

var serviceNames = []string{"none", "survival", "high_nominal", "minimum", "nominal"}

func (s Service) String() string { return serviceNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Service) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Service) UnmarshalText(text []byte) error {
	*s = Service(slices.Index(serviceNames, string(text)))
	if *s < 0 {
		return fmt.Errorf("service %q is not one of %q", text, serviceNames)
	}
	return nil
}

// GetService returns the strictest criterion that r meets.
func (r *Report) GetService() Service {
	high := &r.Priorities.High
	normal, low := &r.Priorities.Normal, &r.Priorities.Low
	switch {
	case r.Err() != nil, high.FreshFraction < highFraction,
		min(normal.FreshFraction, low.FreshFraction) < otherFraction:
		return ServiceNone
	case high.FreshNominalCompleteFraction < highFraction:
		return ServiceSurvival
	case min(normal.FreshCompleteFraction, low.FreshCompleteFraction) < otherFraction:
		return ServiceHighNominal
	case min(high.NominalFraction, normal.NominalFraction, low.NominalFraction) < 1:
		return ServiceMinimum
	default:
		return ServiceNominal
	}
}
