{{- $it := dict "root" . "part" "controller" }}
{{- $name := include "stripewell.name" $it }}
{{- $controllers := .Values.controllers }}
{{- if and (ne (int $controllers.count) 1) (not $controllers.etcd) }}
{{- fail "several controllers must share the map: set controllers.etcd" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "stripewell.labels" $it | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $controllers.count }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "stripewell.labels" $it | nindent 6 }}
  template:
    metadata: {{- include "stripewell.podMetadata" $it | nindent 6 }}
    spec:
      {{- include "stripewell.pod" $it | nindent 6 }}
      nodeSelector: {{ toJson $controllers.nodeSelector }}
      tolerations: {{ toJson $controllers.tolerations }}
      # Nothing is repaired while every controller is in a zone that is lost.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "stripewell.labels" $it | nindent 14 }}
      containers:
        - name: controller
          {{- include "stripewell.container" $it | nindent 10 }}
          args: [controller]
          env:
            - {name: STRIPEWELL_CONFIG, value: /etc/stripewell/stripewell.toml}
          ports:
            - {name: control, containerPort: 6999}
            - {name: metrics-0, containerPort: 6998}
          readinessProbe:
            httpGet: {path: /readyz, port: 6998}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: 6998}
            timeoutSeconds: 5
          resources:
            requests: {cpu: {{ $controllers.cpu | quote }}, memory: {{ $controllers.memory | quote }}}
          volumeMounts:
            - {name: settings, mountPath: /etc/stripewell, readOnly: true}
            - {name: map, mountPath: /var/lib/stripewell}
      volumes:
        - {{- include "stripewell.settingsVolume" $it | nindent 10 }}
  volumeClaimTemplates:
    - metadata: {name: map}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $controllers.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: 1Gi}
