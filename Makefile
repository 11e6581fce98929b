VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
GO_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-X github.com/pocket-arena/sparecast/internal/cli.version=$(VERSION)'

.PHONY: build demo test lint smoke clean

build:
	$(GO_BUILD) -o bin/sparecast ./cmd/sparecast

demo: build
	bin/sparecast dev

test:
	go test ./...

lint:
	go vet ./...
	golangci-lint run

smoke: build
	bin/sparecast bench scenarios/smoke.yaml --report bin/smoke.json

clean:
	rm -rf bin dist
