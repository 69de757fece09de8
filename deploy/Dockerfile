# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=v0.1.0 -t registry.example/rove:v0.1.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=devel
RUN VERSION=$VERSION DIST=/dist scripts/release.sh linux/$TARGETARCH \
 && mkdir /release && tar -xzf /dist/*.tar.gz -C /release --strip-components=1

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /release/licences /licences
COPY --from=build /release/LICENSE /release/rove /
USER 65532:65532
ENTRYPOINT ["/rove"]
