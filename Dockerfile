# One image for both roles: docker build --tag sparecast .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN make build GOARCH=$TARGETARCH

# The encoder links Debian's libraries, so it is built on the image's own architecture and release.
FROM golang:1.26-bookworm AS build-encoder
RUN apt-get update && apt-get install --yes --no-install-recommends libavcodec-dev libavfilter-dev
WORKDIR /source
COPY . .
RUN make build-encoder

FROM debian:12-slim
RUN apt-get update \
 && apt-get install --yes --no-install-recommends ca-certificates ffmpeg \
 && rm -rf /var/lib/apt/lists/* \
 && install --directory --owner=65532 --group=65532 /var/lib/sparecast
COPY --from=build /source/bin/sparecast /usr/bin/sparecast
COPY --from=build-encoder /source/bin/sparecast-encoder /usr/bin/sparecast-encoder
USER 65532:65532
WORKDIR /var/lib/sparecast
ENTRYPOINT ["sparecast"]
