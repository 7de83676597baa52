# The image of a server, a relay or a host. docs/deployment.md describes its use.
FROM --platform=$BUILDPLATFORM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
# .git gives the binary its version.
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -buildvcs=true -trimpath -ldflags='-s -w' -o /usr/local/bin/lodestone ./cmd/lodestone

FROM debian:bookworm-slim
# Webhooks and PostgreSQL need the certificates, health checks curl, and the set-up of the Compose file openssl.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl openssl \
 && rm -rf /var/lib/apt/lists/*
# A new named volume gets the owner and mode of its mount point.
RUN install -d -o 65532 -g 65532 -m 750 \
    /var/lib/lodestone /var/lib/lodestone-relay /var/lib/lodestone-host /var/backups/lodestone /etc/lodestone
COPY --from=build /usr/local/bin/lodestone /usr/local/bin/lodestone
USER 65532:65532
EXPOSE 7400/udp 7400/tcp 7401/tcp 7402/tcp 7480/tcp
ENTRYPOINT ["lodestone"]
CMD ["--help"]
