{{- /* A worker that has just started is slow, so an update waits a minute before the next one drains. */ -}}
{{ include "leasehold.deployment" (dict "root" $ "role" "worker" "variables" dict "minReadySeconds" 60) }}
