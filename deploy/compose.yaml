# Three store nodes and an editing server on one machine. See README.md.
name: stet

x-node: &node
  image: stet
  pull_policy: never
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  stop_grace_period: 30s
  depends_on:
    secret: { condition: service_completed_successfully }

# A store node is ready only once it has heard from its peers, so none may wait for another to be healthy.
x-store: &store
  <<: *node
  environment: [AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY]
  healthcheck:
    test: [CMD, wget, -q, -O, /dev/null, "http://127.0.0.1:7410/readyz"]
    interval: 5s
    start_period: 10m

services:
  # Makes the cluster's secret, the first time.
  secret:
    image: stet
    pull_policy: never
    entrypoint: [sh, -c, "test -e /etc/stet/secret || stet secret /etc/stet/secret"]
    volumes: ["secret:/etc/stet"]

  store-a:
    <<: *store
    command: >-
      store --index 0 --peers store-a:7400,store-b:7400,store-c:7400 --listen 0.0.0.0 --http 0.0.0.0:7410
      --data /var/lib/stet --secret-file /etc/stet/secret --archive ${STET_ARCHIVE:-/archive/} ${STET_STORE_ARGS:-}
    volumes: ["secret:/etc/stet:ro", "store-a:/var/lib/stet", "archive:/archive"]

  store-b:
    <<: *store
    command: >-
      store --index 1 --peers store-a:7400,store-b:7400,store-c:7400 --listen 0.0.0.0 --http 0.0.0.0:7410
      --data /var/lib/stet --secret-file /etc/stet/secret --archive ${STET_ARCHIVE:-/archive/} ${STET_STORE_ARGS:-}
    volumes: ["secret:/etc/stet:ro", "store-b:/var/lib/stet", "archive:/archive"]

  store-c:
    <<: *store
    command: >-
      store --index 2 --peers store-a:7400,store-b:7400,store-c:7400 --listen 0.0.0.0 --http 0.0.0.0:7410
      --data /var/lib/stet --secret-file /etc/stet/secret --archive ${STET_ARCHIVE:-/archive/} ${STET_STORE_ARGS:-}
    volumes: ["secret:/etc/stet:ro", "store-c:/var/lib/stet", "archive:/archive"]

  server:
    <<: *node
    command: >-
      server --stores store-a:7400,store-b:7400,store-c:7400 --listen 0.0.0.0:7380
      --secret-file /etc/stet/secret ${STET_SERVER_ARGS:-}
    volumes: ["secret:/etc/stet:ro"]
    ports: ["127.0.0.1:7380:7380"] # plain HTTP, so put a proxy that ends TLS in front of it
    ulimits: { nofile: 524288 }
    healthcheck:
      test: [CMD, wget, -q, -O, /dev/null, "http://127.0.0.1:7380/readyz"]
      interval: 5s
      start_period: 10m

  # Daily encrypted backups. The token never leaves this container, and must last as long as it runs.
  backup:
    <<: *node
    profiles: [backup]
    entrypoint:
      - sh
      - -ec
      - |
        export STET_TOKEN="$$(stet token --secret-file /etc/stet/secret --subject backups --admin '*' --ttl 87600h)"
        exec stet backup "$$@"
      - sh
    command: >-
      ${STET_BACKUP_TO:-/backups/} --server http://server:7380 --every 24h --keep 7 --keep-weekly 8
      --encrypt-to ${STET_BACKUP_KEY:-STET_BACKUP_KEY-is-not-set}
    environment: [AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY]
    volumes: ["secret:/etc/stet:ro", "backups:/backups"]

volumes:
  secret:
  store-a:
  store-b:
  store-c:
  backups:
  archive:
