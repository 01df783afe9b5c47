package protocol

// FrameVerifier decides on frames that arrived with the fields of one codec.SharedChecksum in place of their own.
// delivered holds all Messages of the log entry so far, and each of frames has only a body as its Payload. Frames of
// high lanes have none: codes is then their codec.CodeString.
//
// If the result is true, each Payload has become the whole frame, and the caller must deliver each of frames before
// any other Message of its device. Otherwise frames have had no effect.
type FrameVerifier func(delivered, frames []Message, codes []byte, checksum uint32, isShort bool) bool
