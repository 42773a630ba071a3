{{- range list "store" "worker" "gateway" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "leasehold.labels" (dict "root" $ "role" .) | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "leasehold.labels" (dict "root" $ "role" .) | nindent 6 }}
{{- end }}
