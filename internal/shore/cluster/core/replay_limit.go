package core

import "io"

// While a twin is excluded, the site is down from a crash of another until that one has applied its log again. A busy
// site then takes more snapshots, but writes at most maxStatePerCommandByte bytes of them for each byte of commands.
const (
	minReplayBytes         = 128 << 10
	maxStatePerCommandByte = 512
)

// replayLimit compares what a restart would apply again with the cost of a snapshot.
type replayLimit struct {
	// commandBytes counts the commands dispatched since the last snapshot began, and stateBytes is its size.
	commandBytes, stateBytes int
}

func (l *replayLimit) addCommands(commands [][]byte) {
	for _, command := range commands {
		l.commandBytes += len(command)
	}
}

func (l *replayLimit) isExceeded() bool {
	return l.commandBytes >= max(minReplayBytes, l.stateBytes/maxStatePerCommandByte)
}

// needsShorterReplay is false during the replay itself: the site is waiting for it, and a snapshot would slow it.
func (s *snapshotter) needsShorterReplay() bool {
	r := s.replica
	return s.replay.isExceeded() && r.verifier.hasCaughtUp && r.exclusion.findBoundPeer() != nil
}

// countingWriter adds the bytes that it passes on to count.
type countingWriter struct {
	io.Writer
	count *int
}

func (w countingWriter) Write(data []byte) (int, error) {
	*w.count += len(data)
	return w.Writer.Write(data)
}
