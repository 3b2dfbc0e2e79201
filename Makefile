.PHONY: run build test lint histories sizes fuzz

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

# The long runs; docs/testing.md says what each shows and how long it takes.
histories:
	GOGC=1000 go test ./internal/player -v -timeout 0 -run RandomHistories -histories 1000000
	GOGC=1000 go test ./internal/player -v -timeout 0 -run RandomDisasters -histories 100000
	GOGC=1000 go test ./internal/player -v -timeout 0 -run EverySmallHistory -deep

sizes: build
	bench/sizes.sh

FUZZTIME ?= 30s
fuzz:
	grep -rHo --include='*_test.go' --exclude-dir=experiments '^func Fuzz\w*' . | while IFS=': ' read -r file _ target; do \
		go test "$$(dirname "$$file")" -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) || exit; \
	done
