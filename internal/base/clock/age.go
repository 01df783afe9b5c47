package clock

import "time"

// UnknownOriginMs is the origin of a value whose age has not been measured. It gives an age of
// decades, so the value is stale under any limit.
const UnknownOriginMs = 0

// IsAgeKnown reports whether age was measured, and does not come from UnknownOriginMs.
func IsAgeKnown(age time.Duration) bool { return age < 30*365*24*time.Hour }

// GetAge returns an upper bound of the age, at cluster time nowMs, of a value that was sampled
// no earlier than cluster time originMs.
func GetAge(nowMs, originMs int64) time.Duration {
	const maxAgeMs = 200 * 365 * 24 * 3600 * 1000 // A Duration overflows at 292 years.
	age := time.Duration(min(max(nowMs-originMs, 0), maxAgeMs)) * time.Millisecond
	return RoundAge(age + GetDriftMargin(age))
}

// GetDeadlineMs returns the first cluster time at which GetAge reaches age.
func GetDeadlineMs(originMs int64, age time.Duration) int64 {
	step := time.Millisecond + GetDriftMargin(time.Millisecond)
	return originMs + int64((RoundAge(age)-time.Millisecond)/step) + 1
}

// RoundAge rounds age up to a millisecond, so that it remains an upper bound. Staleness follows the
// rounded age, which is the one that clients see.
func RoundAge(age time.Duration) time.Duration {
	return (age + time.Millisecond - 1).Truncate(time.Millisecond)
}
