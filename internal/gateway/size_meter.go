package gateway

// sizeMeterFrameCount is the number of frames that sizeMeter averages. A full link carries them in under a second.
const sizeMeterFrameCount = 64

// sizeMeter holds decaying sums of the expected and the actual bytes of requested frames.
type sizeMeter struct {
	expectedBytes, actualBytes float64
}

func (m *sizeMeter) recordFrame(expectedBytes, actualBytes float64) {
	const decay = 1 - 1.0/sizeMeterFrameCount
	m.expectedBytes, m.actualBytes = m.expectedBytes*decay+expectedBytes, m.actualBytes*decay+actualBytes
}

// getError returns the share by which frames exceed their expected size. It is 0 before the first frame.
func (m *sizeMeter) getError() float64 {
	return (m.actualBytes - m.expectedBytes) / (m.expectedBytes + sizeMeterFrameCount)
}
