package transport

import (
	"context"
	"errors"
	"io"

	"twinsync.example/twinsync/internal/ops/pki"
)

// The limits of the argument and of the result of Ask.
const maxRequestBytes, maxAnswerBytes = 1 << 10, 64 << 20

// Ask returns what Options.Answer makes of request on the node called name, over a connection of its own.
func Ask(ctx context.Context, credential *pki.Credential, name, address string, request []byte) ([]byte, error) {
	connection, err := dial(ctx, credential, name, address, purposeRequest)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if err := WriteFrame(connection, request); err != nil {
		return nil, err
	}
	return ReadFrame(connection, maxAnswerBytes)
}

func (t *Transport) serveRequest(reader io.Reader, writer io.Writer) error {
	request, err := ReadFrame(reader, maxRequestBytes)
	if err != nil {
		return err
	} else if t.options.Answer == nil {
		return errors.New("the node answers no requests")
	}
	answer, err := t.options.Answer(request)
	if err != nil {
		return err
	}
	return WriteFrame(writer, answer)
}
