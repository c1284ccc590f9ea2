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
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $servers.count }}
  # A server is ready only once the cluster is protected, which takes the others. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "stripewell.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "stripewell.labels" $it | nindent 8 }}
      annotations:
        checksum/settings: {{ include "stripewell.settings" $it | sha256sum }}
    spec:
      {{- include "stripewell.pod" $it | nindent 6 }}
      nodeSelector: {{ toJson $servers.nodeSelector }}
      tolerations: {{ toJson $servers.tolerations }}
      {{- if $servers.useZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "stripewell.labels" $it | nindent 14 }}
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
          {{- include "stripewell.container" $it | nindent 10 }}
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
        - {{- include "stripewell.settingsVolume" $it | nindent 10 }}
        # The folder is the machine's and not the pod's, so whichever pod comes to the machine takes up its data.
        - name: state
          hostPath:
            path: {{ $servers.hostTmpfs }}/stripewell.{{ .Release.Namespace }}.{{ .Release.Name }}
            type: DirectoryOrCreate
