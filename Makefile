.PHONY: build build-encoder demo test test-encoder lint-encoder test-race test-virtual test-properties test-faults-short test-faults test-damage test-upgrade test-overload test-players test-dashboard test-install audit update-hls lint smoke bench-peers bench-latency bench-origin bench-edge bench-workers install install-files install-encoder dist dist-encoder clean

PREFIX ?= /usr/local
NFPM ?= bin/nfpm
RELEASE := $(shell sed -n 's/^const release = "\(.*\)"/\1/p' internal/cli/version.go)
# In a git checkout the commit's time and hash follow, so that a later package has a higher version.
VERSION ?= $(RELEASE)$(if $(wildcard .git),$(shell TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=+git%cd.%h 2>/dev/null))
# benchmarks/cost/pgo.sh writes the profile. As default.pgo it would make go vet and go test compile everything twice.
GO_BUILD = CGO_ENABLED=0 go build -trimpath -buildvcs=false -pgo cmd/sparecast/server.pgo
VERSION_FLAG = -X github.com/pocket-arena/sparecast/internal/cli.version=$(VERSION)

build:
	$(GO_BUILD) -ldflags '$(VERSION_FLAG)' -o bin/sparecast ./cmd/sparecast

# Needs a C compiler, pkg-config and FFmpeg's libraries: on Debian, gcc, pkg-config, libavcodec-dev and libavfilter-dev.
HAS_LIBAV = $(shell pkg-config --exists libavcodec libavfilter libavutil 2>/dev/null && echo yes)
NO_LIBAV_NOTICE = @echo 'sparecast-encoder is left out: it needs gcc, pkg-config, libavcodec-dev and libavfilter-dev. Workers will use FFmpeg.' >&2
build-encoder:
	CGO_ENABLED=1 go build -trimpath -buildvcs=false -tags libav -ldflags '-s -w -X main.version=$(VERSION)' -o bin/sparecast-encoder ./cmd/sparecast-encoder

demo: build
	bin/sparecast dev --demo-shedding

# These packages test sockets and processes whose timeouts run in real time, so they do not run beside packages that
# saturate the CPUs. Each of the busy ones saturates them by itself. See journal/flaky-tests.md.
BUSY_REAL_TIME_PACKAGES = ./internal/cluster/etcd ./internal/encoding/ffmpeg ./internal/ingest
IDLE_REAL_TIME_PACKAGES = ./test/integration ./test/edge ./cmd/sparecast ./internal/archive/bucket ./internal/cli \
	./internal/platform/socket ./internal/protocols/srt ./internal/tools/bench/... ./internal/tools/localcluster
test: export RAPID_SEED ?= 1
test:
	@go test -timeout 2h $(filter-out $(shell go list $(BUSY_REAL_TIME_PACKAGES) $(IDLE_REAL_TIME_PACKAGES)),$(shell go list ./...))
	go test -timeout 30m -p 1 $(BUSY_REAL_TIME_PACKAGES)
	go test -timeout 30m $(IDLE_REAL_TIME_PACKAGES)

# Repeats the tests that encode video with sparecast-encoder in place of the FFmpeg program.
test-encoder: build-encoder
	SPARECAST_TEST_ENCODER=$(CURDIR)/bin/sparecast-encoder go test -count 1 ./internal/encoding/ffmpeg
	SPARECAST_TEST_ENCODER=$(CURDIR)/bin/sparecast-encoder go test -count 1 ./test/integration -run ResidentEncoder

# Checks the documented promises with independent clients. It needs FFmpeg, and takes 10 minutes on 8 cores or 6 on 16.
AUDIT_SEED ?= 1
audit:
	go test ./test/audit -count=1 -timeout 20m -parallel $$((3 + $$(nproc) / 8)) -v -audit -audit.seed $(AUDIT_SEED)

# Needs Node.js, Chromium, FFmpeg, mpv, GStreamer and nginx; see docs/players.md.
PLAYER_TESTS ?= audio channel measure edge native players watch controls lowlatency fullsize crash refusals
test-players: build test/players/node_modules
	status=0; for name in $(PLAYER_TESTS); do node --test-reporter=spec test/players/$$name.test.js || status=1; done; exit $$status

# Needs Node.js, Chromium and FFmpeg.
test-dashboard: build test/players/node_modules
	test/players/node_modules/.bin/tsc --project test/dashboard
	node --test --test-reporter=spec test/dashboard/*.test.js

# Runs the main job from the content of the .deb, outside the checkout.
test-install: dist
	rm -rf dist/root
	for package in dist/sparecast*_$$(go env GOHOSTARCH).deb; do dpkg-deb --extract $$package dist/root || exit; done
	cd dist/root/usr/share/doc/sparecast/docs && grep -ohP '\]\(\K[^):#]+(?=[)#])' *.md | xargs ls -d > /dev/null
	PATH="$$PWD/dist/root/usr/bin:$$PATH" test/install/run-main-job
	$(if $(HAS_LIBAV),dist/root/usr/bin/sparecast-encoder version)
	rm -rf dist/root

test/players/node_modules: test/players/package-lock.json
	npm ci --prefix test/players
	touch $@

update-hls: test/players/node_modules
	cp test/players/node_modules/hls.js/dist/hls.light.min.js internal/delivery/playerpage/assets/
	cp test/players/node_modules/hls.js/LICENSE internal/delivery/playerpage/assets/hls-license.txt

lint:
	go vet ./...
	golangci-lint run

lint-encoder:
	go vet -tags libav ./cmd/sparecast-encoder ./internal/encoding/libav
	golangci-lint run --build-tags libav ./cmd/sparecast-encoder ./internal/encoding/libav

# Runs random fault schedules in virtual time. Separate processes use the cores best.
test-virtual: SEED = 1
test-virtual: SEEDS = 1000
test-virtual:
	go test -c -o bin/virtual.test ./test/virtual
	bin/virtual.test -test.run NearlyFullLinks -large -first-seed $(SEED)
	bin/virtual.test -test.run 'DividedPoolLeavesADegradedPath|SmallPoolWithAFullLinkKeeps|HandoverDropsNoResult' -large -test.count 10
	seq $(SEED) $$(($(SEED) + $(SEEDS) - 1)) | GOMAXPROCS=1 xargs -P $$(nproc) -n 1 bin/virtual.test -test.run TestRandomFaults -seeds 1 -first-seed

# Gives every property test new inputs; make test has one seed. A failure prints the seed that repeats it.
PROPERTY_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/pgregory.net\/rapid/ {print $$1}')
test-properties: CHECKS = 100000
test-properties:
	RAPID_SEED=0 RAPID_CHECKS=$(CHECKS) go test -count 1 -timeout 1h $(PROPERTY_PACKAGES)
	go test -count 1 -timeout 1h ./internal/tools/sim -run NoisyShortJobs -sim.seeds 100

# These two need the machine to themselves, because they check time limits. sync keeps the writeback of the build
# from delaying the servers' writes.
test-faults-short:
	go test -c -o bin/faults.test ./test/faults
	sync
	cd test/faults && ../../bin/faults.test -test.v -test.timeout 20m -test.parallel 2 -faults short -repeat-lagging-run

# One cluster runs on each core.
test-faults: SEED = 1
test-faults:
	go test ./internal/shard -count 1 -timeout 1h -run TestRandomFaults -seeds 500
	go test ./internal/ingest -count 1 -timeout 1h -default-srt-callers
	go test ./internal/cluster/etcd -count 1 -timeout 1h -run TestRandomFaults -fault-rounds 30 -fault-seed $(SEED)
	sync
	go test ./test/faults -count 1 -v -timeout 1h -faults long -fault-seed $(SEED)

# Damages one server's files under load, in CASES clusters. Each needs half a core for 75 s.
test-damage: SEED = 1
test-damage: CASES = 200
test-damage:
	go test ./test/faults -count 1 -v -timeout 3h -faults short -run TestRandomDamage -fault-seed $(SEED) -damage-cases $(CASES)

# Upgrades clusters of releases 0.4.0, 0.3.1, 0.3.0 and 0.2.3, which it builds from the git history: the first two one server
# at a time under load, and all after a stop and after a crash.
RELEASE_COMMITS = e2371330 5d09251 abf0b7b 90693ca
RELEASE_BINARIES = $(addprefix $(CURDIR)/bin/,$(RELEASE_COMMITS))
test-upgrade: $(RELEASE_BINARIES)
	status=0; for binary in $^; do \
	  go test ./test/faults ./test/integration -count 1 -v -p 1 -run 'Upgrade|EarlierReleases' -release-binary $$binary || status=1; \
	done; exit $$status

$(RELEASE_BINARIES):
	directory=$$(mktemp -d) && trap 'rm -rf "$$directory"' EXIT && git archive $(@F) | tar -x -C "$$directory" && \
		go build -C "$$directory" -o $@ ./cmd/sparecast

# Needs root, cgroup v1, tc, mkfs.ext4, 8 idle cores and 20 GB free in TMPDIR, which should be a tmpfs. It takes about 17 minutes.
test-overload:
	go test ./test/overload -count 1 -v -timeout 30m -parallel 2 -overload

# A run whose only fault is that the load tool's timers were late is repeated once. A run that has failed never is.
SMOKE_RUN = bin/sparecast bench scenarios/smoke.yaml --route-by-holder=false --report bin/smoke.json
smoke: build
	rm -f bin/smoke.json
	sync
	$(SMOKE_RUN) || { jq -e '.verdict == "invalid" and all(.invalid_reasons[]; contains("fell behind"))' bin/smoke.json && $(SMOKE_RUN); }

# Needs SeaweedFS, 8 idle cores and space on ext4; see docs/performance.md.
LOAD_CPUS ?= 4-7
bench-peers: build
	go build -o bin/peers ./benchmarks/peers
	taskset -c $(LOAD_CPUS) bin/peers $(PEERS_FLAGS)

# The next three need 32 idle cores, and bench-edge needs nginx; see docs/performance.md.
bench-latency: build
	taskset -c 6-31 bin/sparecast bench scenarios/steady.yaml --scale 0.483 --payload-scale 0.02 --viewer-sample 0 \
	  --server-cpus 0-1 --server-cpus 2-3 --server-cpus 4-5 --set limits.utilization=1 --allow-refusals \
	  --report bin/latency.json $(LATENCY_FLAGS)

bench-origin: build
	go build -o bin/viewers ./benchmarks/viewers
	taskset -c 3-31 bin/viewers -scale 0.05 -server-cpus '0 1 2' -connections 1500 -rates max $(VIEWERS_FLAGS)

bench-edge: build
	go build -o bin/viewers ./benchmarks/viewers
	taskset -c 24-31 bin/viewers -scale 1 -server-cpus '0-5 6-11 12-17' -edge-cpus 18-23 -rates 55000,110000,max $(VIEWERS_FLAGS)

# Needs 32 idle cores. With CLIP=FILE.ts (1080p60) it needs FFmpeg, and searches for the channel count; see docs/capacity.md.
CLIP_FLAGS = -clip $(CLIP) -efforts full,default
WORKERS_FLAGS ?= -host-cpus 8-15 -host-cpus 16-23 -host-cpus 24-31 $(if $(CLIP),$(CLIP_FLAGS),-load 1.2)
bench-workers: build $(if $(HAS_LIBAV),build-encoder)
	go build -o bin/workers ./benchmarks/workers
	taskset -c 0-7 bin/workers $(WORKERS_FLAGS)

install: build
	$(MAKE) install-files BINARY=bin/sparecast
	$(if $(HAS_LIBAV),$(MAKE) install-encoder,$(NO_LIBAV_NOTICE))

install-encoder: build-encoder
	install -D -m 755 bin/sparecast-encoder "$(DESTDIR)$(PREFIX)/bin/sparecast-encoder"
	install -D -m 644 cmd/sparecast-encoder/COPYRIGHT "$(DESTDIR)$(PREFIX)/share/doc/sparecast-encoder/copyright"

# Installs BINARY, which may be for another architecture; bin/sparecast generates the completions.
install-files: prefix = $(DESTDIR)$(PREFIX)
install-files:
	install -D -m 755 $(BINARY) "$(prefix)/bin/sparecast"
	install -D -m 644 -t "$(prefix)/lib/systemd/system" deploy/systemd/*.service deploy/systemd/*.slice
	install -D -m 644 deploy/systemd/sysusers.conf "$(prefix)/lib/sysusers.d/sparecast.conf"
	install -D -m 644 LICENSE "$(prefix)/share/doc/sparecast/copyright"
	find README.md CHANGELOG.md LICENSE api docs deploy journal scenarios internal/operations/config/sparecast.yaml internal/tools/sim/options.go \
	  -type f ! -path 'deploy/debian/*' -exec install -D -m 644 {} "$(prefix)/share/doc/sparecast/{}" ';'
	for entry in bash:bash-completion/completions/sparecast zsh:zsh/vendor-completions/_sparecast fish:fish/vendor_completions.d/sparecast.fish; do \
	  bin/sparecast completion $${entry%:*} > bin/completion && install -D -m 644 bin/completion "$(prefix)/share/$${entry#*:}" || exit; \
	done

bin/nfpm:
	GOBIN=$(CURDIR)/bin go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

dist: build $(filter bin/nfpm,$(NFPM))
	rm -rf dist
	set -e; for GOARCH in amd64 arm64; do \
	  export GOOS=linux GOARCH; \
	  $(GO_BUILD) -ldflags '-s -w $(VERSION_FLAG)' -o dist/sparecast-linux-$$GOARCH ./cmd/sparecast; \
	  $(MAKE) --silent install-files BINARY=dist/sparecast-linux-$$GOARCH DESTDIR=dist/root PREFIX=/usr; \
	  VERSION=$(VERSION) $(NFPM) package --config deploy/debian/nfpm.yaml --packager deb --target dist; \
	done
	rm -rf dist/root
	$(if $(HAS_LIBAV),$(MAKE) dist-encoder,$(NO_LIBAV_NOTICE))
	cd dist && sha256sum sparecast* > SHA256SUMS

# The package is for this machine's architecture and release of Debian, whose libraries it depends on.
dist-encoder:
	$(MAKE) --silent install-encoder DESTDIR=dist/root PREFIX=/usr
	GOARCH=$$(go env GOHOSTARCH) VERSION=$(VERSION) LIBC_VERSION=$$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2) \
	  $(foreach name,avcodec avfilter avutil,$(name)=lib$(name)$$(pkg-config --modversion lib$(name) | cut -d . -f 1)) \
	  $(NFPM) package --config deploy/debian/nfpm-encoder.yaml --packager deb --target dist
	rm -rf dist/root

clean:
	rm -rf bin dist

# Needs a C compiler. The simulator is left out, because it takes too long.
test-race:
	go test -race $$(go list ./internal/... | grep -v /sim$$)
