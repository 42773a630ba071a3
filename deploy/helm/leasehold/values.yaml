# The image that deploy/docker/Dockerfile builds. Required.
image: ""
imagePullSecrets: []

# The Secret with the files of 'leasehold certificates'.
credentialsSecret: leasehold-credentials

# Creates an empty cluster, in 'helm install' only. Store nodes never do that by themselves.
bootstrap: false

# Default: the release name. After a restore, use the ID that it printed.
clusterId: ""

# The shards at the cluster's creation. Afterwards, use 'leasehold shard add' and 'shard remove'.
shards: 1

# Each memory value is both request and limit, and a node sizes its heap by it. Each cpu value is the request and the
# number of processors for which a node sizes its threads. There is no CPU limit, because throttling ends leases.
# 'env' has further variables by name, such as LEASEHOLD_PLAYER_RATE_LIMIT.
store:
  count: 3
  cpu: 4
  memory: 16Gi
  storage: 100Gi
  storageClassName: ""
  env: {}
  nodeSelector: {}
  tolerations: []

worker:
  count: 3
  cpu: 4
  memory: 8Gi
  env: {}
  nodeSelector: {}
  tolerations: []

gateway:
  count: 2
  cpu: 2
  memory: 4Gi
  serviceType: ClusterIP
  # The URL under which clients reach the gateways' service. Default: its name inside Kubernetes.
  url: ""
  env: {}
  nodeSelector: {}
  tolerations: []
