.PHONY: build demo test test-players update-hls lint smoke clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/sparecast ./cmd/sparecast

demo: build
	bin/sparecast dev --demo-shedding

test:
	go test ./...

# Needs Node.js, Chromium, FFmpeg, mpv, GStreamer and nginx; see docs/players.md.
PLAYER_TESTS ?= measure edge players watch fullsize
test-players: build test/players/node_modules
	status=0; for name in $(PLAYER_TESTS); do node --test-reporter=spec test/players/$$name.test.js || status=1; done; exit $$status

test/players/node_modules: test/players/package-lock.json
	npm ci --prefix test/players
	touch $@

update-hls: test/players/node_modules
	cp test/players/node_modules/hls.js/dist/hls.light.min.js internal/watch/assets/
	cp test/players/node_modules/hls.js/LICENSE internal/watch/assets/hls-license.txt

lint:
	go vet ./...
	golangci-lint run

smoke: build
	bin/sparecast bench scenarios/smoke.yaml --report bin/smoke.json

clean:
	rm -rf bin dist
