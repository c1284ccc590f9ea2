{{/* These take the chart's context as `root`, and `server` or `controller` as `part`. */}}

{{- define "stripewell.name" -}}
{{ .root.Release.Name }}-{{ .part }}
{{- end }}

{{- define "stripewell.labels" -}}
app.kubernetes.io/name: stripewell
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .part }}
{{- end }}

{{/* A pod's name in DNS is its own name, a dot, and this. */}}
{{- define "stripewell.domain" -}}
{{ include "stripewell.name" . }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{- define "stripewell.podMetadata" -}}
labels: {{- include "stripewell.labels" . | nindent 2 }}
  {{- range $name, $value := .root.Values.podLabels }}
  {{ $name | quote }}: {{ $value | quote }}
  {{- end }}
annotations:
  checksum/settings: {{ include "stripewell.settings" . | sha256sum }}
  {{- range $name, $value := .root.Values.podAnnotations }}
  {{ $name | quote }}: {{ $value | quote }}
  {{- end }}
{{- end }}

{{/* What the pods of both parts have in common. */}}
{{- define "stripewell.pod" -}}
{{- with .root.Values.imagePullSecrets }}
imagePullSecrets:
  {{- range . }}
  {{- /* Other charts take each as `name: NAME`. */}}
  - name: {{ if kindIs "map" . }}{{ .name | quote }}{{ else }}{{ . | quote }}{{ end }}
  {{- end }}
{{- end }}
{{- with .root.Values.serviceAccountName }}
serviceAccountName: {{ . | quote }}
{{- end }}
{{- with .root.Values.priorityClassName }}
priorityClassName: {{ . | quote }}
{{- end }}
automountServiceAccountToken: false
# A Service called `stripewell` would otherwise set STRIPEWELL_PORT, which is read as a setting.
enableServiceLinks: false
terminationGracePeriodSeconds: 30
securityContext:
  runAsUser: 999
  runAsGroup: 999
  fsGroup: 999
  seccompProfile: {type: RuntimeDefault}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "stripewell.labels" . | nindent 12 }}
{{- end }}

{{- define "stripewell.container" -}}
image: {{ required "set `image` to one that is built from Stripewell's Dockerfile" .root.Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- with .root.Values.environmentSecret }}
envFrom:
  - secretRef: {name: {{ . | quote }}}
{{- end }}
{{- end }}

{{/* The settings and the credentials, as one folder. Stripewell reads changed credentials while it runs. */}}
{{- define "stripewell.settingsVolume" -}}
name: settings
projected:
  defaultMode: 0440
  sources:
    - configMap: {name: {{ include "stripewell.name" . }}}
    - secret: {name: {{ .root.Values.credentialsSecret | quote }}}
    {{- with .root.Values.tlsSecret }}
    - secret: {name: {{ . | quote }}}
    {{- end }}
    {{- if and (eq .part "server") .root.Values.usersSecret }}
    - secret:
        name: {{ .root.Values.usersSecret | quote }}
        items:
          - {key: users.acl, path: users.acl}
    {{- end }}
    {{- if and (eq .part "controller") .root.Values.controllers.etcd }}
    - secret:
        name: {{ required "etcd needs `controllers.etcdSecret`" .root.Values.controllers.etcdSecret | quote }}
        items:
          - {key: ca.crt, path: etcd-ca.crt}
          - {key: tls.crt, path: etcd.crt}
          - {key: tls.key, path: etcd.key}
    {{- end }}
{{- end }}

{{/* Each part has a file of its own, so that a change of the controllers' settings restarts no server. */}}
{{- define "stripewell.settings" -}}
{{- $values := .root.Values -}}
{{- $controller := dict "root" .root "part" "controller" -}}
secret-file = "/etc/stripewell/secret"
password-file = "/etc/stripewell/password"
{{- if and (eq .part "server") $values.usersSecret }}
acl-file = "/etc/stripewell/users.acl"
{{- end }}
{{- if $values.tlsSecret }}
tls-ca = "/etc/stripewell/ca.crt"
tls-cert = "/etc/stripewell/tls.crt"
tls-key = "/etc/stripewell/tls.key"
{{- end }}

[node]
controller = [
{{- range until (int $values.controllers.count) }}
  "{{ include "stripewell.name" $controller }}-{{ . }}.{{ include "stripewell.domain" $controller }}:6999",
{{- end }}
]
{{- if eq .part "controller" }}

[controller]
listen = "0.0.0.0:6999"
http = "0.0.0.0:6998"
code = {{ $values.code | quote }}
members-file = "/var/lib/stripewell/members"
{{- if $values.controllers.etcd }}
etcd = {{ toJson $values.controllers.etcd }}
etcd-ca = "/etc/stripewell/etcd-ca.crt"
etcd-cert = "/etc/stripewell/etcd.crt"
etcd-key = "/etc/stripewell/etcd.key"
{{- else }}
dir = "/var/lib/stripewell/map"
{{- end }}
{{- with $values.cluster }}
cluster = {{ . | quote }}
{{- end }}
{{- with $values.backup }}
backup = {{ . | quote }}
{{- end }}
{{- end }}
{{- end }}
