package history

import "context"

// Admit waits until the node has a core for decoding. The caller calls release once, unless there is an error.
type Admit func(ctx context.Context) (release func(), err error)

type admitKey struct{}

// WithAdmission returns a context whose reads call admit before each span outside a burst, so that
// decoding and the node's other queries share the same cores.
func WithAdmission(ctx context.Context, admit Admit) context.Context {
	return context.WithValue(ctx, admitKey{}, admit)
}

func admitDecoding(ctx context.Context) (release func(), err error) {
	if admit, found := ctx.Value(admitKey{}).(Admit); found {
		return admit(ctx)
	}
	return func() {}, nil
}
