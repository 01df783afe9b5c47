package capability

// The capabilities of this build. docs/format/capabilities.md says what each changes.
const (
	CompleteChannels Set = 1 << 0
	AlarmEpisodes    Set = 1 << 1
	LastingGuardSets Set = 1 << 2
	LoadLevels       Set = 1 << 3
	FrameDigests     Set = 1 << 4
	CompactMarks     Set = 1 << 5
	RoughLosses      Set = 1 << 7
	FastForward      Set = 1 << 8
)

// Supported holds those of this build. It is empty in 0.5.0, whose behaviour every later release starts from.
var Supported = Registry{
	{Bit: CompleteChannels, Name: "complete-channels"},
	{Bit: AlarmEpisodes, Name: "alarm-episodes"},
	{Bit: LastingGuardSets, Name: "lasting-guard-sets"},
	{Bit: LoadLevels, Name: "load-levels", ConcernsGateways: true},
	{Bit: FrameDigests, Name: "frame-digests"},
	{Bit: CompactMarks, Name: "compact-marks", IsOfferedToDevices: true},
	{Bit: RoughLosses, Name: "rough-losses"},
	{Bit: FastForward, Name: "fast-forward"},
}
