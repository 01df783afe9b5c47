package record

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// The good codes of OPC DA, with their substatus and limit bits, and the lowest OPC UA code that is not good.
const (
	minGoodOPCDA       = 0xC0
	localOverrideOPCDA = 0xD8
	maxGoodOPCDA       = 0xDB
	minUncertainOPCUA  = 0x4000_0000
)

const staleSparkplug = 500

var (
	goodQuality = regexp.MustCompile(`(?i)^(good.*|gut|ok|true|valid)$`)
	badQuality  = regexp.MustCompile(
		`(?i)^(bad.*|uncertain.*|(config.*)?error.*|fault.*|fail.*|.*failure|false|invalid|questionable|suspect|` +
			`stale|schlecht|not.?connected|out.?of.?service|last.?(known|usable).*|(good.?)?no.?data)$`)
	noFault = regexp.MustCompile(
		`(?i)^((no|keine?).?(err(or)?|fault|fail(ure)?|fehler|störung)s?|success|normal|okay|ok|nan)\.?$`)
)

// isBadOPCUACode reports whether text is a 32-bit status, signed or unsigned, with the severity Uncertain or Bad.
func isBadOPCUACode(text string) bool {
	number, err := table.ParsePlainNumber(text)
	code := number.Float()
	return err == nil &&
		(code >= minUncertainOPCUA && code <= math.MaxUint32 || code >= math.MinInt32 && code < -minUncertainOPCUA)
}

// qualityFormat reads quality fields. Their numbers have no common meaning: 0 is bad in OPC DA and
// good in OPC UA and in several historians.
type qualityFormat struct {
	goodValues []string
	// hasOPCDACode holds the addresses of the channels that have shown a good code of OPC DA.
	hasOPCDACode map[string]bool
	// isOPCDAField holds the quality fields that have shown one.
	isOPCDAField map[string]bool
	// hasGoodZero holds the addresses of the channels that had the status code 0 before any code of OPC DA.
	hasGoodZero map[string]bool
	// assumesOPCUA means that the status code 0 no longer waits for what later records show about its field.
	assumesOPCUA bool
	// isAssumedField holds the fields in which 0 has been good. disprovedErr is set when one shows a code of OPC DA.
	isAssumedField map[string]bool
	disprovedErr   error
}

// parseDeclaredQuality reads a JSON field with the role quality or fault. Its name has no bearing on its codes.
func (d *Decoder) parseDeclaredQuality(r *rawRecord, index int, address string) (Reading, error) {
	text := r.texts[index]
	if r.fields[index].info.qualifier != faultFlag {
		if key := getLastKey(r.fields[index].name); (text == "0" || text == "1") && d.format.GoodQuality == nil &&
			(successKey.MatchString(key) || d.describeName(key).qualifier == validFlag) {
			text = strconv.FormatBool(text == "1")
		}
		return d.qualities.parse(text, "", address)
	}
	if isFaultSet(text) {
		return NewFault(fmt.Errorf("the source reports %.40q in the field %.80q", text, r.fields[index].name)), nil
	}
	return Reading{Quality: schema.Good}, nil
}

// isFaultSet reads a field with the role fault.
func isFaultSet(text string) bool {
	if code, isNumber := parseFaultCode(text); isNumber && !math.IsNaN(code) {
		return code != 0
	}
	isSet, isFlag := parseFlag(invalidFlag, text)
	return isSet || !isFlag && text != ""
}

// parseFaultCode takes a decimal point or comma.
func parseFaultCode(text string) (code float64, isNumber bool) {
	number, err := table.ParsePlainNumber(strings.Replace(text, ",", ".", 1))
	return number.Float(), err == nil
}

// errUndecidedZero lasts until qualityFormat.assumesOPCUA.
var errUndecidedZero = &table.AmbiguityError{
	Problem: "the status code 0 is good in OPC UA and bad in OPC DA",
	Setting: "good_quality", Choices: "the list of good values",
}

func (f *qualityFormat) isOPCDA() bool { return len(f.hasOPCDACode) > 0 }

// parse returns a Good reading without a number, or a sensor fault. name is that of the field, and address that
// of its channel.
func (f *qualityFormat) parse(text, name, address string) (Reading, error) {
	number, err := table.ParsePlainNumber(text)
	code, isCode := number.Float(), err == nil
	var isGood bool
	switch {
	case len(f.goodValues) > 0:
		isGood = slices.ContainsFunc(f.goodValues, func(value string) bool { return strings.EqualFold(value, text) })
	case text == "" || goodQuality.MatchString(text) && !badQuality.MatchString(text):
		isGood = true
	case isCode && code >= minGoodOPCDA && code <= maxGoodOPCDA:
		isGood, f.hasOPCDACode[address] = true, true
		f.markOPCDAField(name)
	case isCode && code == 0 && strings.HasSuffix(table.NormalizeName(name), "statuscode"):
		if f.hasOPCDACode[address] || f.isOPCDAField[name] {
			break
		}
		if f.isOPCDA() && !f.hasGoodZero[address] {
			return Reading{}, &table.AmbiguityError{
				Problem: "the status code 0 is good in OPC UA and bad in OPC DA, whose codes another field has",
				Setting: "good_quality", Choices: "the list of good values",
			}
		}
		if isGood, f.hasGoodZero[address] = true, true; !f.assumesOPCUA {
			return Reading{}, errUndecidedZero
		}
		if len(f.isAssumedField) < maxCachedNameCount {
			f.isAssumedField[name] = true
		}
	case badQuality.MatchString(text), isCode && (f.isOPCDA() || code >= minUncertainOPCUA || code < 0),
		isCode && code == staleSparkplug:
	default:
		return Reading{}, &table.AmbiguityError{
			Problem: fmt.Sprintf("the quality %.40q is good in some systems and bad in others", text),
			Setting: "good_quality", Choices: "the list of good values, or quality_field to " + table.NoField,
		}
	}
	if !isGood {
		return NewFault(fmt.Errorf("the source reports the quality %.40q", text)), nil
	}
	return Reading{Quality: schema.Good}, nil
}

func (f *qualityFormat) markOPCDAField(name string) {
	if len(f.isOPCDAField) < maxCachedNameCount {
		f.isOPCDAField[name] = true
	}
	if f.isAssumedField[name] {
		delete(f.isAssumedField, name)
		f.disprovedErr = fmt.Errorf("the field %.80q has a code of OPC DA, in which 0 is bad, but its earlier "+
			"values with 0 have been taken as good; set good_quality", name)
	}
}

// observeStatusCodes takes the codes of OPC DA in r, also those of tags that are no channel. The other good
// codes overlap those of HTTP.
func (f *qualityFormat) observeStatusCodes(r *rawRecord) {
	for index, field := range r.fields {
		if field.info == nil || field.info.qualifier != statusCode || len(f.goodValues) > 0 {
			continue
		}
		number, err := table.ParsePlainNumber(r.texts[index])
		if code := number.Float(); err == nil && (code == minGoodOPCDA || code == localOverrideOPCDA) {
			f.markOPCDAField(field.name)
		}
	}
}
