package uaclient

import (
	"context"
	"errors"
	"strings"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

// uneceNamespace is the NamespaceUri of the units in OPC 10000-8, "EUInformation".
const uneceNamespace = "http://www.opcfoundation.org/UA/units/un/cefact"

// uneceSymbols is keyed by UnitId, which packs the characters of a common code of UNECE Recommendation 20.
var uneceSymbols = func() map[int32]string {
	symbols := map[int32]string{}
	for pair := range strings.FieldsSeq(`
		C31=mW WTT=W KWT=kW MAW=MW A90=GW WHR=Wh KWH=kWh MWH=MWh GWH=GWh D44=var KVR=kvar MAR=Mvar K3=kvarh MAH=Mvarh
		D46=VA KVA=kVA MVA=MVA C79=kVAh 2Z=mV VLT=V KVT=kV 4K=mA AMP=A B22=kA HTZ=Hz KHZ=kHz
		PAL=Pa A97=hPa MBR=mbar KPA=kPa MPA=MPa BAR=bar PS=psi C16=mm/s 2M=cm/s MTS=m/s KMH=km/h HM=mph KNT=kn FS=ft/s
		CEL=°C FAH=°F KEL=K RPM=rpm M46=rpm C94=rpm RPS=r/s 2A=rad/s DD=° C81=rad NU=Nm B48=kNm B74=MNm
		NEW=N B47=kN B73=MN MMT=mm CMT=cm MTR=m FOT=ft C26=ms SEC=s MIN=min HUR=h`) {
		code, symbol, _ := strings.Cut(pair, "=")
		var unitID int32
		for _, character := range code {
			unitID = unitID<<8 | character
		}
		symbols[unitID] = symbol
	}
	return symbols
}()

var (
	// absenceCodes say that a node has no unit.
	absenceCodes = []ua.StatusCode{ua.StatusBadNoMatch, ua.StatusBadNodeIDUnknown, ua.StatusBadNodeIDInvalid}
	// denialCodes say that the server states no unit to this client, or has a property that nobody has configured.
	denialCodes = []ua.StatusCode{
		ua.StatusBadUserAccessDenied, ua.StatusBadNotReadable, ua.StatusBadSecurityModeInsufficient,
		ua.StatusBadServiceUnsupported, ua.StatusBadNotSupported, ua.StatusBadNotImplemented,
		ua.StatusUncertainInitialValue,
	}
)

// Unit is the EngineeringUnits property of a node. It is zero for a node without one.
type Unit struct {
	// Name is the DisplayName, and Symbol what the UnitId denotes. Either can be empty.
	Name, Symbol string
	// Status says why the property could not be read.
	Status ua.StatusCode
}

// unknownUnit is that of a value beside a change of its node's unit.
var unknownUnit = Unit{Status: ua.StatusBadDataUnavailable}

// IsPending reports whether the node may have a unit that a later request can read.
func (u Unit) IsPending() bool { return !IsGood(u.Status) && !hasCode(u.Status, denialCodes...) }

// nodeUnit is a Unit and the node of its property, which is nil if that was not found.
type nodeUnit struct {
	Unit
	property *ua.NodeID
}

func newFailedUnit(err error) Unit {
	switch status, isStatus := errors.AsType[ua.StatusCode](err); {
	case hasCode(err, absenceCodes...):
		return Unit{}
	case isStatus:
		return Unit{Status: status}
	}
	return Unit{Status: ua.StatusBadCommunicationError}
}

// readUnits returns an element per node, also with an error, which is then the Status of those that it concerns.
func (c *Client) readUnits(ctx context.Context, nodes []*ua.NodeID) ([]nodeUnit, error) {
	path := &ua.RelativePath{Elements: []*ua.RelativePathElement{{
		ReferenceTypeID: ua.NewNumericNodeID(0, id.HasProperty), IncludeSubtypes: true,
		TargetName: &ua.QualifiedName{Name: "EngineeringUnits"},
	}}}
	results, err := sendBatches(&c.limits.translate, nodes, func(batch []*ua.NodeID) ([]*ua.BrowsePathResult, error) {
		response, err := send[*ua.TranslateBrowsePathsToNodeIDsResponse](ctx, c,
			&ua.TranslateBrowsePathsToNodeIDsRequest{
				BrowsePaths: mapSlice(batch, func(node *ua.NodeID) *ua.BrowsePath {
					return &ua.BrowsePath{StartingNode: node, RelativePath: path}
				}),
			})
		if err != nil {
			return nil, err
		}
		return response.Results, nil
	}, func(status ua.StatusCode) *ua.BrowsePathResult { return &ua.BrowsePathResult{StatusCode: status} })
	units := make([]nodeUnit, len(nodes))
	for index := range units {
		switch {
		case index >= len(results):
			units[index].Unit = newFailedUnit(err)
		case !IsGood(results[index].StatusCode):
			units[index].Unit = newFailedUnit(results[index].StatusCode)
		case len(results[index].Targets) > 0:
			units[index].property = results[index].Targets[0].TargetID.NodeID
		}
	}
	return units, errors.Join(err, c.readUnitProperties(ctx, units))
}

// readUnitProperties replaces the Unit of each of units that has a property.
func (c *Client) readUnitProperties(ctx context.Context, units []nodeUnit) error {
	var owners []*nodeUnit
	for index := range units {
		if units[index].property != nil {
			owners = append(owners, &units[index])
		}
	}
	values, err := c.Read(ctx, ua.AttributeIDValue,
		mapSlice(owners, func(u *nodeUnit) *ua.NodeID { return u.property }))
	for position, owner := range owners {
		if position < len(values) {
			owner.Unit = convertUnit(values[position])
		} else {
			owner.Unit = newFailedUnit(err)
		}
	}
	return err
}

func convertUnit(value *ua.DataValue) (unit Unit) {
	if !IsGood(value.Status) {
		return newFailedUnit(value.Status)
	}
	if object, isObject := GetValue(value).(*ua.ExtensionObject); isObject && object != nil {
		if information, isUnit := object.Value.(*ua.EUInformation); isUnit {
			if information.DisplayName != nil {
				unit.Name = information.DisplayName.Text
			}
			if information.NamespaceURI == uneceNamespace {
				unit.Symbol = uneceSymbols[information.UnitID]
			}
		}
	}
	return unit
}
