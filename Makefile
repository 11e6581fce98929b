.PHONY: build demo test lint smoke clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/sparecast ./cmd/sparecast

demo: build
	bin/sparecast dev --demo-shedding

test:
	go test ./...

lint:
	go vet ./...
	golangci-lint run

smoke: build
	bin/sparecast bench scenarios/smoke.yaml --report bin/smoke.json

clean:
	rm -rf bin dist
