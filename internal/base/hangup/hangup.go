// Package hangup catches SIGHUP from early in the process's start, because its default action would end a node that
// is told to reload while it starts. It imports only small standard packages, so Go initializes it before the others.
package hangup

import (
	"os"
	"os/signal"
	"syscall"
)

// Signals receives SIGHUP until Release.
var Signals = make(chan os.Signal, 1)

func init() { signal.Notify(Signals, syscall.SIGHUP) }

// Release restores the action that SIGHUP had when the process started.
func Release() { signal.Stop(Signals) }
