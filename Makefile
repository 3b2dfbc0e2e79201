.PHONY: run build test lint

build:
	go build -o bin/stet ./cmd/stet

run: build
	bin/stet serve

test:
	go test ./...

lint:
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	GOOS=js GOARCH=wasm go build ./text
