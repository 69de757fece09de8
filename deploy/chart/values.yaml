# docs/operating/kubernetes.md says what to prepare.

# Required. No image is published, so build one from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# The Secret with admin-tokens, emit-tokens, read-tokens and cluster-keys.
secret: rove
# Whether it also has set-tokens, for teams' rule sets.
setTokens: false

tls:
  # A kubernetes.io/tls Secret for RELEASE.NAMESPACE.svc and RELEASE-local.NAMESPACE.svc.
  secret: rove-tls
  # Whether forwarders and relays trust its ca.crt, in place of the public authorities.
  privateCA: true
  # Serve plain HTTP instead, because a service mesh encrypts the traffic.
  byMesh: false

# More flags for all nodes, such as --retain=48h.
flags: []
# For all pods.
podLabels: {}
podAnnotations: {}

# The nodes with shards. By docs/operating/capacity.md, these six suit 15,000 events a second and 30 GB of data.
# A node that is alone in its zone, as after a failure, stores a third of that.
holders:
  replicas: 6
  # The machines' label that names their zone, or "" if they are in fewer than three.
  zoneLabel: topology.kubernetes.io/zone
  cpu: 1
  # The node's --memory: 256, and 64 more for each GB of its tables past the second. The pod requests twice this.
  memoryMiB: 768
  # The pod's limit is this much above its request, for very large keys and for the page cache.
  spareMemoryMiB: 1024
  # Twice the node's tables, and 1 GiB of raw events. The manual has the steps to enlarge it.
  disk: 21Gi
  # This one can't be changed later.
  storageClass: ""
  # A rollout's pause after each pod, in which that catches up.
  minReadySeconds: 30
  # A handover may take this long before the pod is killed.
  stopSeconds: 7200
  flags: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# A node without shards on each machine, which the Service RELEASE-local leads to.
agents:
  enabled: true
  cpu: 200m
  memoryMiB: 128
  spareMemoryMiB: 768
  # Raw events, on the machine's own disk.
  traceMiB: 256
  flags: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Each runs `rove forward`, with the keys of its Secret as variables: a ROVE_TOKEN that may read, and perhaps ROVE_FORWARD_WEBHOOK.
#   alerts: {secret: rove-alerts, flags: ["--alertmanager=http://alertmanager.monitoring:9093"]}
forwarders: {}
# Each runs `rove outbox relay` in the same way, with ROVE_OUTBOX_DATABASE and a ROVE_TOKEN that may emit.
# There are two pods, unless replicas says otherwise.
#   shop: {secret: rove-shop}
relays: {}
# Each is a patch that adds `rove agent` to a workload, so that the events of one of its containers outlive that container.
# The Secret has a ROVE_TOKEN that may emit. Give fsGroup if the pod has one, and spoolMiB if 128 is too little for its rings.
#   shop: {container: shop, secret: rove-shop}
sidecars: {}
# For all three kinds.
tools:
  cpu: 100m
  memoryMiB: 128
  spareMemoryMiB: 384
  # A forwarder's volume, for its cursor.
  disk: 1Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
