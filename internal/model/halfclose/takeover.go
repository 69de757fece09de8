package halfclose

import "context"

type takeOverKey struct{}

// WithTakeOver lets an interceptor tell the HTTP middleware above it that it takes a stream's tokens itself.
func WithTakeOver(ctx context.Context, told func()) context.Context {
	return context.WithValue(ctx, takeOverKey{}, told)
}

// TakeOver says so, if there is such a middleware.
func TakeOver(ctx context.Context) {
	if told, ok := ctx.Value(takeOverKey{}).(func()); ok {
		told()
	}
}
