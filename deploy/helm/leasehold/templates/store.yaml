{{- $store := dict "root" $ "role" "store" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- include "leasehold.labels" $store | nindent 4 }}
spec:
  clusterIP: None
  # A store node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{- include "leasehold.labels" $store | nindent 4 }}
  ports:
    - { name: nodes, port: 7500 }
    - { name: https, port: 7501 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- include "leasehold.labels" $store | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-store
  replicas: {{ .Values.store.count }}
  # For the same reason, no pod may wait for the previous one to be ready. Updates still restart one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "leasehold.labels" $store | nindent 6 }}
  template:
    {{- $variables := dict "LEASEHOLD_CLUSTER_ID" (.Values.clusterId | default .Release.Name) "LEASEHOLD_SHARDS" .Values.shards }}
    {{- $arguments := list "store" "--data-dir" "/var/lib/leasehold" }}
    {{- include "leasehold.node" (merge (dict "arguments" $arguments "variables" $variables "port" 7501) $store) | nindent 4 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.store.storage }} }
