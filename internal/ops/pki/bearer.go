package pki

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// BearerPrefix starts a result of Authority.SignBearer, and no token of a plan.
	BearerPrefix = "authority."
	// bearerValidity is how far a bearer's time may be from the verifier's clock.
	bearerValidity = 10 * time.Minute
	bearerPurpose  = "twinsync bearer\x00"
)

// SignBearer returns an API token that is valid around now. With it, a rollout can replace every token of the plan.
func (a *Authority) SignBearer(now time.Time) (string, error) {
	seconds := strconv.FormatInt(now.Unix(), 10)
	signature, err := a.Sign([]byte(bearerPurpose + seconds))
	return BearerPrefix + seconds + "." + base64.RawURLEncoding.EncodeToString(signature), err
}

// VerifyBearer checks a result of Authority.SignBearer at time now.
func VerifyBearer(verifier Verifier, bearer string, now time.Time) error {
	secondsText, signatureText, _ := strings.Cut(strings.TrimPrefix(bearer, BearerPrefix), ".")
	seconds, secondsErr := strconv.ParseInt(secondsText, 10, 64)
	signature, err := base64.RawURLEncoding.DecodeString(signatureText)
	if errors.Join(secondsErr, err, verifier.VerifySignature([]byte(bearerPurpose+secondsText), signature)) != nil {
		return errors.New("the bearer token is not signed by this deployment's authority")
	}
	if offset := now.Sub(time.Unix(seconds, 0)).Abs(); offset > bearerValidity {
		return fmt.Errorf("the bearer token's time is %v from this twin's clock, and the limit is %v",
			offset.Round(time.Second), bearerValidity)
	}
	return nil
}
