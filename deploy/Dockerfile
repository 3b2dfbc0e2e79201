# From the repository's root: docker build -f deploy/Dockerfile -t stet .

FROM node:22-bookworm-slim AS node

# The editor's engine is Go compiled to WebAssembly, and the binary embeds the editor, so one stage needs both tools.
FROM golang:1.26-bookworm AS build
COPY --from=node /usr/local /usr/local
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make web
RUN CGO_ENABLED=0 go build -trimpath -o bin/stet ./cmd/stet

# Alpine brings root certificates, and the shell and wget that the Compose file and the chart use.
FROM alpine:3.22
COPY --from=build /src/bin/stet /usr/local/bin/stet
# A new volume takes the owner of the directory on which it is mounted.
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/stet /etc/stet /backups /archive
USER 10001:10001
EXPOSE 7380
ENTRYPOINT ["stet"]
CMD ["serve", "--data", "/var/lib/stet", "--listen", "0.0.0.0:7380"]
