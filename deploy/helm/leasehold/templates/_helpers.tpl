{{/* Each template with a role takes (dict "root" $ "role" ROLE). */}}

{{- define "leasehold.labels" -}}
app.kubernetes.io/name: leasehold
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The value of --stores. */}}
{{- define "leasehold.stores" -}}
{{- $stores := list }}
{{- range until (int .Values.store.count) }}
{{- $name := printf "%s-store-%d" $.Release.Name . }}
{{- $stores = append $stores (printf "%s=%s.%s-store.%s.svc:7500" $name $name $.Release.Name $.Release.Namespace) }}
{{- end }}
{{- join "," $stores }}
{{- end }}

{{/* The fields of every pod. */}}
{{- define "leasehold.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 61000
  runAsGroup: 61000
  fsGroup: 61000
  # Otherwise every start would change the mode of each file on a store node's volume.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
volumes:
  - { name: credentials, secret: { secretName: {{ .Values.credentialsSecret | quote }}, defaultMode: 288 } }
  - { name: tmp, emptyDir: {} }
  - { name: run, emptyDir: { medium: Memory, sizeLimit: 1Mi } }
{{- end }}

{{/* The fields of every container. It ends inside the list of variables. */}}
{{- define "leasehold.container" -}}
name: {{ .role }}
image: {{ required "image is required; build it with deploy/docker/Dockerfile" .root.Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
volumeMounts:
  - { name: credentials, mountPath: /etc/leasehold/credentials, readOnly: true }
  - { name: tmp, mountPath: /tmp }
  - { name: run, mountPath: /run/leasehold }
  {{- if eq .role "store" }}
  - { name: data, mountPath: /var/lib/leasehold }
  {{- end }}
env:
  - { name: LEASEHOLD_STORES, value: {{ include "leasehold.stores" .root | quote }} }
  - { name: LEASEHOLD_CREDENTIALS_DIR, value: /etc/leasehold/credentials }
{{- end }}

{{/* The pod template of a store node, worker or gateway. It also takes "arguments", "variables" and "port". */}}
{{- define "leasehold.node" -}}
{{- $values := get .root.Values .role -}}
metadata:
  labels: {{- include "leasehold.labels" . | nindent 4 }}
spec:
  {{- include "leasehold.pod" .root | nindent 2 }}
  # A node exits 20 s after SIGTERM at the latest.
  terminationGracePeriodSeconds: 45
  nodeSelector: {{ toJson $values.nodeSelector }}
  tolerations: {{ toJson $values.tolerations }}
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      # The pods of a lost zone must be able to start in the others.
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "leasehold.labels" $ | nindent 10 }}
    {{- end }}
  {{- if eq .role "store" }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "leasehold.labels" . | nindent 14 }}
  {{- end }}
  containers:
    - {{- include "leasehold.container" . | nindent 6 }}
        - { name: LEASEHOLD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
        - { name: LEASEHOLD_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
        - { name: LEASEHOLD_HOST, value: 0.0.0.0 }
        {{- $javaOptions := printf "-XX:ActiveProcessorCount=%d %s" (int $values.cpu) (get $values.env "LEASEHOLD_JAVA_OPTIONS") }}
        {{- range $name, $value := merge (dict "LEASEHOLD_JAVA_OPTIONS" $javaOptions) $values.env .variables }}
        - { name: {{ $name | quote }}, value: {{ $value | toString | quote }} }
        {{- end }}
      args: {{ toJson .arguments }}
      ports:
        - { name: https, containerPort: {{ .port }} }
      resources:
        requests: { cpu: {{ $values.cpu }}, memory: {{ $values.memory }} }
        limits: { memory: {{ $values.memory }} }
      startupProbe:
        httpGet: { scheme: HTTPS, port: https, path: /healthz }
        periodSeconds: 2
        failureThreshold: 150
      # A restart cannot help a node that waits for others, so liveness ignores them.
      livenessProbe:
        httpGet: { scheme: HTTPS, port: https, path: /healthz }
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: { scheme: HTTPS, port: https, path: /readyz }
        periodSeconds: 2
        timeoutSeconds: 2
        failureThreshold: 2
{{- end }}

{{/* A worker's or gateway's Deployment. It also takes "variables" and "minReadySeconds". */}}
{{- define "leasehold.deployment" -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "leasehold.labels" . | nindent 4 }}
spec:
  replicas: {{ (get .root.Values .role).count }}
  minReadySeconds: {{ .minReadySeconds }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- include "leasehold.labels" . | nindent 6 }}
  template:
    {{- $arguments := list .role "--admin-token-file" "/run/leasehold/admin.token" }}
    {{- include "leasehold.node" (merge (dict "arguments" $arguments "port" 7400) .) | nindent 4 }}
{{- end }}
