package alarmrule

// WatchedChannels states that the plan gives each of Devices each of Channels. Both ascend.
type WatchedChannels struct {
	Devices []string `yaml:"devices,flow"`
	// Channels holds only the computed ones, and those that a planned rule names without a wildcard.
	Channels []string `yaml:"channels,flow"`
}
