// Package apierror creates errors with a Connect code.
package apierror

import (
	"fmt"

	"connectrpc.com/connect"
)

// New returns an error with code, whose message fmt.Errorf formats.
func New(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}
