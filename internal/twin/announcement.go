package twin

import "twinsync.example/twinsync/internal/schema"

// AnnouncementKind is the kind of change that an Announcement reports.
type AnnouncementKind uint8

const (
	// Widen and Narrow report a change of the lane's bound level.
	Widen AnnouncementKind = iota
	// Narrow is the opposite of Widen.
	Narrow
	// Shed reports that the lane stops sending live readings.
	Shed
	// Resume ends Shed.
	Resume
	// LeaseStart reports bounds that a precision lease tightened.
	LeaseStart
	// LeaseEnd reports bounds that returned from a precision lease.
	LeaseEnd
	// Reconfigure reports bounds that a new channel list changed.
	Reconfigure
)

func (k AnnouncementKind) String() string {
	return [...]string{"widen", "narrow", "shed", "resume", "lease_start", "lease_end", "reconfigure"}[k]
}

// BoundChange is the change of one channel's bound.
type BoundChange struct {
	// Channel is an index into the channels of the Announcement's Device.Schema.
	Channel  int
	Old, New float64
}

// Announcement reports a change of one lane. It precedes the first value that the change affects.
type Announcement struct {
	// Sequence counts the site's announcements from 1.
	Sequence uint64
	// TimeMs is the cluster time at which the announcement was saved.
	TimeMs int64
	// EffectiveMs is the as-of time from which the change applies.
	EffectiveMs int64
	Kind        AnnouncementKind
	Device      *Device
	Priority    schema.Priority
	// OldLevel and NewLevel are the lane's bound levels. They differ for Widen and Narrow only.
	OldLevel, NewLevel uint8
	// Reason and Decision identify the gateway's decision. They are zero for leases and Reconfigure.
	Reason   schema.Reason
	Decision uint16
	// Changes lists every channel whose bound changed. It is empty for Shed and Resume.
	Changes []BoundChange
}

// AnnouncementQuery selects the announcements with a TimeMs from FromMs, inclusive, to ToMs, exclusive.
type AnnouncementQuery struct {
	FromMs, ToMs int64
	NewestFirst  bool
}

// Decision groups the announcements that one gateway decision caused in lanes of one priority.
type Decision struct {
	// First is the group's oldest announcement.
	First Announcement
	// LastTimeMs is the TimeMs of its newest announcement.
	LastTimeMs int64
	// Devices holds the names of the affected devices, in ascending order.
	Devices []string
	// ChangeCount is the total number of BoundChanges.
	ChangeCount int
}
