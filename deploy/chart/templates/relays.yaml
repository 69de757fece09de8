{{- range $name, $tool := .Values.relays }}
{{- $pod := dict "root" $ "component" (printf "relay-%s" $name) "kind" $.Values.tools "tool" $tool "args" (list "outbox" "relay") "mounts" list }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "rove.name" (printf "%s-%s" $.Release.Name $pod.component) }}
  labels: {{- include "rove.selector" $pod | nindent 4 }}
spec:
  replicas: {{ dig "replicas" 2 $tool | int }}
  selector:
    matchLabels: {{- include "rove.selector" $pod | nindent 6 }}
  template: {{- include "rove.toolPod" $pod | nindent 4 }}
{{- end }}
