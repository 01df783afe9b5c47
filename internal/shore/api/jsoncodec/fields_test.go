package jsoncodec

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// setAllFields gives every field of message a value other than its default.
func setAllFields(message protoreflect.Message) {
	scalars := map[protoreflect.Kind]any{
		protoreflect.BoolKind:   true,
		protoreflect.StringKind: "x",
		protoreflect.DoubleKind: 1.5,
		protoreflect.EnumKind:   protoreflect.EnumNumber(1),
		protoreflect.Int32Kind:  int32(1),
		protoreflect.Int64Kind:  int64(1),
		protoreflect.Uint32Kind: uint32(1),
		protoreflect.Uint64Kind: uint64(1),
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Name() == "unavailable_sites":
			// Such a reply goes to protojson.
		case field.IsList():
			setAllFields(message.Mutable(field).List().AppendMutable().Message())
		case field.Message() != nil:
			setAllFields(message.Mutable(field).Message())
		default:
			message.Set(field, protoreflect.ValueOf(scalars[field.Kind()]))
		}
	}
}

func TestEveryFieldIsEncoded(t *testing.T) {
	for _, message := range []proto.Message{&apiv1.GetValuesResponse{}, &apiv1.GetHistoryResponse{}} {
		setAllFields(message.ProtoReflect())
		rapid.Check(t, func(t *rapid.T) { expectProtojson(t, message) })
	}
}
