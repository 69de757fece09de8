module rove.example/rove/contrib/roveotel

go 1.26.0

require (
	go.opentelemetry.io/otel v1.48.0
	rove.example/rove v0.0.0
)

require (
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/goccy/go-json v0.12.0 // indirect
	github.com/klauspost/compress v1.21.0 // indirect
	go.opentelemetry.io/otel/trace v1.48.0 // indirect
)

replace rove.example/rove => ../..
