{{- $it := dict "root" . "part" "server" }}
{{- $name := include "stripewell.name" $it }}
{{- $servers := .Values.servers }}
{{- if and $servers.useZones (semverCompare "<1.34.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "Kubernetes tells a pod its zone only from 1.35 on, or in 1.34 with the feature gate PodTopologyLabelsAdmission. To do without protection from the loss of a zone, set servers.useZones=false" }}
{{- end }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- if and $running (not $servers.areDrained) (lt (int $servers.count) (int (dig "spec" "replicas" 0 $running))) }}
{{- fail "a lower servers.count stops servers that hold data. Drain the last ones first, and then set servers.areDrained=true for this upgrade" }}
{{- end }}
{{- $runningSettings := dig "data" "stripewell.toml" "" (lookup "v1" "ConfigMap" .Release.Namespace $name) }}
{{- if and (dig "spec" "replicas" 0 $running) $runningSettings (ne (contains "tls-cert" $runningSettings) (not (empty .Values.tlsSecret))) }}
{{- fail "servers with TLS cannot talk to servers without it, so this change cannot roll. Scale the controllers and then the servers to 0, and run this upgrade again" }}
{{- end }}
{{- $pod := include "stripewell.serverPod" . }}
{{- /* Kubernetes begins an update beside servers that are not ready, and from 1.37 on it stops all of those at once. */}}
{{- $unready := sub (dig "spec" "replicas" 0 $running) (dig "status" "readyReplicas" 0 $running) }}
{{- $restartsServers := ne (sha256sum $pod) (dig "metadata" "annotations" "checksum/pod" "" $running) }}
{{- if and (gt $unready 0) $restartsServers (not $servers.updateWhileUnready) }}
{{- fail (printf "this upgrade restarts every server, and %d of them are not ready. Those may hold data that is being rebuilt, so wait until `stripewell status` says protected. If the upgrade is what they need, set servers.updateWhileUnready=true for it alone" $unready) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
  annotations:
    checksum/pod: {{ sha256sum $pod }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $servers.count }}
  # A server is ready only once the cluster is protected, which takes the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "stripewell.labels" $it | nindent 6 }}
  template: {{- $pod | nindent 4 }}
