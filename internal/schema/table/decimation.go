package table

import (
	"cmp"
	"fmt"
	"strings"
)

// parseDecimation reads the columns counter and decimate.
func (c *ChannelRow) parseDecimation() error {
	isCounter, counterErr := c.parseFlag("counter", false)
	allowsDecimation, decimateErr := c.parseFlag("decimate", true)
	c.IsCounter, c.ForbidsDecimation = isCounter, !allowsDecimation
	return cmp.Or(counterErr, decimateErr)
}

// parseFlag returns the truth value in the column called name, or fallback for an empty cell.
func (c *ChannelRow) parseFlag(name string, fallback bool) (bool, error) {
	text := c.GetField(name)
	switch strings.ToLower(text) {
	case "":
		return fallback, nil
	case "yes", "y", "true", "1":
		return true, nil
	case "no", "n", "false", "0":
		return false, nil
	}
	return false, c.NewError(name, fmt.Errorf("%q is not yes or no", text))
}
