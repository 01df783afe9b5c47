package record

import (
	"fmt"
	"slices"
	"strings"
)

var (
	// unitAliases also has the symbols of UNECE Recommendation 20, which OPC UA prescribes.
	unitAliases = strings.NewReplacer("°", "deg", "º", "deg", " ", "", "1/min", "rpm", "RPM", "rpm", "Deg", "deg",
		"mbar", "hPa", "knots", "kn", "VAr", "var", "VAR", "var", "kph", "km/h", "kmh", "km/h", "km/hr", "km/h",
		"kts", "kn", "MPH", "mph", "KW", "kW", "Kw", "kW", "kw", "kW", "KV", "kV", "℃", "degC", "℉", "degF",
		"r/min", "rpm", "U/min", "rpm", "min⁻¹", "rpm", "mile/h", "mph", "lbf/in²", "psi",
		"·s⁻¹", "/s", "·", "", "⋅", "")
	// unitFamilies holds units of one quantity that differ in size, spelled as by unitAliases.
	unitFamilies = []string{
		" mW W kW MW GW ", " mWh Wh kWh MWh GWh ", " var kvar Mvar ", " varh kvarh Mvarh ", " VA kVA MVA ",
		" VAh kVAh MVAh ", " mV V kV ", " mA A kA ", " mHz Hz kHz ", " Pa hPa kPa MPa bar psi ",
		" mm/s cm/s m/s km/h mph kn ft/s ", " degC degF K ", " rpm r/s rad/s ", " deg rad ",
		" Nm kNm MNm ", " N kN MN ", " mm cm m ft ", " ms s min h ",
	}
)

// isSameUnit keeps letter case, which distinguishes mW from MW. A channel without a unit accepts any.
func isSameUnit(channelUnit, unit string) bool {
	return channelUnit == "" || unitAliases.Replace(channelUnit) == unitAliases.Replace(unit)
}

// findUnitFamily returns an index into unitFamilies, or -1.
func findUnitFamily(unit string) int {
	word := " " + unitAliases.Replace(unit) + " "
	return slices.IndexFunc(unitFamilies, func(family string) bool { return strings.Contains(family, word) })
}

// NeedsUnitCheck reports whether CheckUnit can refuse any unit.
func (c *Channel) NeedsUnitCheck() bool { return c.Unit != "" || c.isScaled() }

// CheckUnit takes the spellings of one unit. It refuses one that is known to differ in size from the channel's unit. If
// scale or offset converts it, or the channel's unit is unknown, it compares the first known spelling with SourceUnit.
// An unknown unit may be another spelling of the same one.
func (c *Channel) CheckUnit(spellings ...string) error {
	for _, unit := range spellings {
		unit = strings.Trim(unit, "[]()")
		switch family, ownFamily := findUnitFamily(unit), findUnitFamily(c.Unit); {
		case family < 0 || !c.NeedsUnitCheck():
		case c.isScaled() || ownFamily < 0:
			if c.SourceUnit == "" {
				c.SourceUnit = strings.Clone(unit)
			} else if family == findUnitFamily(c.SourceUnit) && !isSameUnit(c.SourceUnit, unit) {
				return &SettingError{fmt.Sprintf("the input's unit for the channel %q has changed from %q to %q; "+
					"change the channel's scale or offset", c.Name, c.SourceUnit, unit)}
			}
			return nil
		case family == ownFamily && !isSameUnit(c.Unit, unit):
			return &SettingError{fmt.Sprintf("the input has the unit %q, but the channel %q has %q; "+
				"set the channel's scale, or change its unit", unit, c.Name, c.Unit)}
		}
	}
	return nil
}
