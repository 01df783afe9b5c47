package record

import "twinsync.example/twinsync/internal/schema"

// columnAmbiguity describes repeated columns that a header can assign in two ways. A row is read only if both give
// the same samples.
type columnAmbiguity struct {
	// Those of equalIndexes that have one name must agree, and goodIndexes must mark no value as bad.
	equalIndexes, goodIndexes []int
	err                       error
}

// checkAmbiguousColumns refuses a row whose samples depend on one of its header's ambiguities.
func (d *Decoder) checkAmbiguousColumns(r *rawRecord) error {
	if r.header == nil {
		return nil
	}
	for _, ambiguity := range r.header.ambiguities {
		effectByName := map[string]string{}
		for _, index := range ambiguity.equalIndexes {
			name, effect := getBaseName(r.fields[index].name), d.describeEffect(r, index)
			if other, exists := effectByName[name]; exists && other != effect {
				return ambiguity.err
			}
			effectByName[name] = effect
		}
		for _, index := range ambiguity.goodIndexes {
			if d.describeEffect(r, index) != schema.Good.String() {
				return ambiguity.err
			}
		}
	}
	return nil
}

// describeEffect returns the quality that the field at index gives to a value, or the text of a time.
func (d *Decoder) describeEffect(r *rawRecord, index int) string {
	f, text := &r.fields[index], r.texts[index]
	role := f.info.qualifier
	isBad, _ := parseFlag(role, text)
	switch {
	case f.info.isRecordQuality():
		reading, err := d.qualities.parse(text, f.name, "")
		if err != nil {
			return text
		}
		isBad = reading.Quality != schema.Good
	case role == statusText, role == statusCode:
		isBad = isBadStatus(role, text)
	case role == noQualifier:
		return text
	}
	if isBad {
		return schema.SensorFault.String()
	}
	return schema.Good.String()
}
