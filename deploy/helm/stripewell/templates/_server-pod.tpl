{{/* The template of a server's pod. Any change of it restarts every server. */}}
{{- define "stripewell.serverPod" -}}
{{- $it := dict "root" . "part" "server" }}
{{- $servers := .Values.servers -}}
metadata: {{- include "stripewell.podMetadata" $it | nindent 2 }}
spec:
  {{- include "stripewell.pod" $it | nindent 2 }}
  nodeSelector: {{ toJson $servers.nodeSelector }}
  tolerations: {{ toJson $servers.tolerations }}
  {{- if $servers.useZones }}
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      whenUnsatisfiable: DoNotSchedule
      labelSelector:
        matchLabels: {{- include "stripewell.labels" $it | nindent 10 }}
  {{- end }}
  initContainers:
    # The kubelet makes the host's folder for root, and a node takes only a folder of its own.
    - name: own-state
      image: {{ .Values.image | quote }}
      command: [chown, "999:999", /run/stripewell]
      securityContext:
        runAsUser: 0
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL], add: [CHOWN]}
      volumeMounts:
        - {name: state, mountPath: /run/stripewell}
  containers:
    - name: server
      {{- include "stripewell.container" $it | nindent 6 }}
      args:
        - server
        - --nodes={{ $servers.nodes }}
        - --listen=0.0.0.0:7000
        - --peer-listen=0.0.0.0:7100
        - --http=0.0.0.0:7200
        - --state-dir=/run/stripewell/nodes
        - --advertise-host=$(POD).{{ include "stripewell.domain" $it }}
        - --
        - --host=$(MACHINE)
        {{- if $servers.useZones }}
        - --rack=$(ZONE)
        {{- end }}
      env:
        - {name: STRIPEWELL_CONFIG, value: /etc/stripewell/stripewell.toml}
        - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
      ports:
        {{- range until (int $servers.nodes) }}
        - {name: clients-{{ . }}, containerPort: {{ add 7000 . }}}
        - {name: metrics-{{ . }}, containerPort: {{ add 7200 . }}}
        {{- end }}
      # There is no liveness probe: the cluster replaces a node that hangs, and the server restarts one that ends.
      readinessProbe:
        httpGet: {path: /readyz, port: 7200}
        periodSeconds: 2
      resources:
        requests: {cpu: {{ $servers.cpu | quote }}, memory: {{ $servers.memory | quote }}}
        limits: {memory: {{ $servers.memory | quote }}}
      volumeMounts:
        - {name: settings, mountPath: /etc/stripewell, readOnly: true}
        - {name: state, mountPath: /run/stripewell}
  volumes:
    - {{- include "stripewell.settingsVolume" $it | nindent 6 }}
    # The folder is the machine's and not the pod's, so whichever pod comes to the machine takes up its data.
    - name: state
      hostPath:
        path: {{ $servers.hostTmpfs }}/stripewell.{{ .Release.Namespace }}.{{ .Release.Name }}
        type: DirectoryOrCreate
{{- end }}
