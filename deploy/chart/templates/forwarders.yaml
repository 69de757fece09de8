{{- range $name, $tool := .Values.forwarders }}
{{- $pod := dict "root" $ "component" (printf "forward-%s" $name) "kind" $.Values.tools "tool" $tool
  "args" (list "forward" "--cursor=/data/cursor") "mounts" (list (dict "name" "data" "mountPath" "/data")) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "rove.name" (printf "%s-%s" $.Release.Name $pod.component) }}
  labels: {{- include "rove.selector" $pod | nindent 4 }}
spec:
  replicas: 1 # a second would deliver every verdict too
  podManagementPolicy: Parallel # so that an upgrade replaces a pod that never became ready
  selector:
    matchLabels: {{- include "rove.selector" $pod | nindent 6 }}
  template: {{- include "rove.toolPod" $pod | nindent 4 }}
  volumeClaimTemplates:
    - {{ include "rove.claim" $pod | indent 6 | trim }}
{{- end }}
