{{- range $part := list "server" "controller" }}
{{- $it := dict "root" $ "part" $part }}
{{- $isServer := eq $part "server" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "stripewell.name" $it }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
data:
  stripewell.toml: | {{- include "stripewell.settings" $it | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "stripewell.name" $it }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
spec:
  clusterIP: None
  # A server serves its keys before it is ready, and can become ready only if the others reach it.
  publishNotReadyAddresses: true
  selector: {{- include "stripewell.labels" $it | nindent 4 }}
  ports:
    - {name: {{ ternary "clients" "control" $isServer }}, port: {{ ternary 7000 6999 $isServer }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "stripewell.name" $it }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "stripewell.labels" $it | nindent 6 }}
{{- if $.Capabilities.APIVersions.Has "monitoring.coreos.com/v1/PodMonitor" }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "stripewell.name" $it }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "stripewell.labels" $it | nindent 6 }}
  podMetricsEndpoints:
    {{- range until (ternary (int $.Values.servers.nodes) 1 $isServer) }}
    - port: metrics-{{ . }}
      # The alert rules find processes that are down by these names.
      relabelings:
        - {targetLabel: job, replacement: stripewell-{{ ternary "node" "controller" $isServer }}}
    {{- end }}
{{- end }}
{{- end }}
