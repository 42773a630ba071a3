{{- $gateway := dict "root" $ "role" "gateway" -}}
{{- $url := .Values.gateway.url | default (printf "https://%s.%s.svc:7400" .Release.Name .Release.Namespace) -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "leasehold.labels" $gateway | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- include "leasehold.labels" $gateway | nindent 4 }}
  ports:
    - { name: https, port: 7400, targetPort: https }
---
{{ include "leasehold.deployment" (merge (dict "variables" (dict "LEASEHOLD_ADVERTISED_URL" $url) "minReadySeconds" 10) $gateway) }}
