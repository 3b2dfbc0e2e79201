image: stet # what you built from deploy/Dockerfile, as your cluster can pull it, with its tag
imagePullSecrets: []

# An existing Secret, which is mounted at /etc/stet. Its key `secret` is the file that `stet secret` makes. Add any other
# files that extraArgs name. The chart does not make it, so that no upgrade or uninstall can replace it.
secretName: stet

# Zones spread the pods and the replicas, so that any one zone may fail. They are off because they need three zones, and pods that
# carry their machine's topology.kubernetes.io/zone label, which is a beta feature of Kubernetes 1.35. Turn them on if you have both.
# See journal/zones-and-healing.md.
zones: false

store:
  founders: 3 # 3, or 5 for five copies of everything; never change it after the install
  count: 3 # raise it and then run `stet nodes add`; before lowering it, run `stet nodes remove --wait`
  size: 20Gi
  storageClass: "" # every save waits for this disk, so prefer local SSDs
  onePerMachine: true # false only for trying it out
  extraArgs: []
  env: []
  readyAfter: 10s # the pause between one pod's catching up and the next one's restart
  # Unless you set a limit, a node's memory is limited to its request. It sizes its work by that, and is the last to be evicted.
  resources: { requests: { cpu: "1", memory: 4Gi } }
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

server:
  count: 2 # 0 while restoring a backup
  extraArgs: []
  env: []
  resources: { requests: { cpu: 500m, memory: 3Gi } }
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

# The servers speak plain HTTP, and the ingress ends TLS. It must pass WebSockets, %2F in paths and bodies of 128 MiB.
ingress:
  # The ingress lets laptops reach the servers from outside. It is off because it needs your host name. Set that, and
  # tlsSecretName for HTTPS, unless you expose the servers another way. It was never run on Kubernetes, so nothing was
  # measured. See deploy/README.md; journal/adoption.md has the chart, but not this choice.
  host: "" # none is made without it
  className: ""
  tlsSecretName: ""
  annotations: {}

archive:
  # With an archive, a lost cluster costs seconds. A new cluster needs your bucket here, or else "none". Put
  # AWS_ENDPOINT_URL, AWS_REGION and the credentials in store.env. See journal/archive.md.
  to: "" # s3://BUCKET/PREFIX
  encryptTo: "" # what `stet backup-key` prints

backup:
  # Backups outlast the loss of every disk. They are off because they need your destination. Turn them on for any text
  # that matters. The chart's job was not measured. See journal/adoption.md and journal/backup.md.
  to: "" # s3://BUCKET/PREFIX, or /backups/ with a claimName; none are made without it
  encryptTo: "" # what `stet backup-key` prints
  schedule: "0 3 * * *"
  claimName: "" # an existing PersistentVolumeClaim, to mount at /backups
  extraArgs: [--keep, "7", --keep-weekly, "8"]
  env: [] # AWS_ENDPOINT_URL, AWS_REGION and the credentials
  resources: { requests: { cpu: 500m, memory: 512Mi } }
  nodeSelector: {}
  tolerations: []
