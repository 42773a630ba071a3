{{- /* It is no hook, because 'helm install --wait' would run a hook only once the store nodes are ready. */ -}}
{{- if and .Values.bootstrap .Release.IsInstall }}
{{- $bootstrap := dict "root" $ "role" "bootstrap" -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-bootstrap
  labels: {{- include "leasehold.labels" $bootstrap | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "leasehold.labels" $bootstrap | nindent 8 }}
    spec:
      {{- include "leasehold.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{- include "leasehold.container" $bootstrap | nindent 10 }}
          args: [cluster, create, --timeout-seconds, "600"]
          resources:
            requests: { cpu: 100m, memory: 512Mi }
            limits: { memory: 512Mi }
{{- end }}
