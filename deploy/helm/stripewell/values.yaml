# docs/kubernetes.md explains these.

# Build it from the Dockerfile, and push it to a registry of your own.
image: ""
# The names of the Secrets with which to pull it.
imagePullSecrets: []

# A Secret with the keys `secret`, for the cluster, and `password`, for clients.
credentialsSecret: stripewell
# A Secret with `tls.crt`, `tls.key` and `ca.crt`. Without one, clients' traffic is not encrypted.
tlsSecret: ""
# A Secret with the key `users.acl`, which adds users as docs/security.md describes.
usersSecret: ""
# A Secret whose keys become every pod's environment, such as the AWS_* variables of a backup.
environmentSecret: ""
# A ServiceAccount of your own for every pod, such as one that has a role for the backup's bucket.
serviceAccountName: ""
# A PriorityClass of your own for every pod, so that no other pod preempts a server.
priorityClassName: ""
# For every pod, such as the label that Azure's workload identity needs.
podLabels: {}
podAnnotations: {}

# Data and parity lanes in a stripe. 4+2 survives the loss of one zone in three, and 6+2 of one in four.
code: 4+2
# The id that `stripewell init` printed. Set it once the cluster has formed.
cluster: ""
# Such as s3://bucket/prefix. Without a backup, a power cut across the cluster loses everything.
backup: ""
clusterDomain: cluster.local

servers:
  # Each takes a machine. At 4+2, nine leave a spare in each of three zones.
  count: 9
  # Say that the servers which a lower `count` removes have been drained.
  areDrained: false
  # Let an upgrade restart the servers although some are not ready. Kubernetes may then stop those together.
  updateWhileUnready: false
  # Each node should have four cores.
  nodes: 1
  cpu: 4
  memory: 16Gi
  # Whether machines fail together by zone. That needs Kubernetes 1.35, which tells a pod its zone.
  useZones: true
  # A tmpfs of each machine, with room for `memory`. The data there outlives the pod.
  hostTmpfs: /dev/shm
  # Choose exactly `count` machines, so that a restarted pod finds its data again.
  nodeSelector: {}
  tolerations: []

controllers:
  # More than one needs etcd.
  count: 1
  # The client URLs of an etcd of your own, which must be https://.
  etcd: []
  # A Secret with the `tls.crt`, `tls.key` and `ca.crt` for that etcd.
  etcdSecret: ""
  storageClass: ""
  cpu: 1
  memory: 1Gi
  nodeSelector: {}
  tolerations: []
