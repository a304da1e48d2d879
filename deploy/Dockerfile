# From the repository's root: docker build -f deploy/Dockerfile -t logitx .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
RUN apt-get update && apt-get install -y --no-install-recommends libcap2-bin
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-E=goingdown.entry -o /out/logitx ./cmd/logitx && mkdir /out/empty
# Docker gives a user other than root a capability only through a file's own. Such a file cannot be run where the
# capability has been dropped, so it is a copy, which compose.yaml names.
RUN cp /out/logitx /out/low-ports && setcap cap_net_bind_service=ep /out/low-ports

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/logitx /usr/local/bin/logitx
COPY --from=build /out/low-ports /usr/local/libexec/logitx
# A new volume takes its owner from the directory that it covers.
COPY --from=build --chown=65532:65532 /out/empty /var/lib/logitx
USER 65532:65532
EXPOSE 7443 7444
# A container cannot know whether its shared memory will outlast it, so every stop is announced as a clean reboot.
STOPSIGNAL SIGUSR2
ENTRYPOINT ["/usr/local/bin/logitx"]
CMD ["serve"]
