{{- $agents := .Values.agents }}
{{- if $agents.enabled }}
{{- $args := list "--no-shards" "--advertise=[$(POD_IP)]:7700" (printf "--trace-size=%dMiB" (int $agents.traceMiB)) }}
{{- $pod := dict "root" . "component" "agent" "kind" $agents "args" $args -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{- include "rove.selector" $pod | nindent 4 }}
spec:
  # A machine's new node is ready before its old one stops.
  updateStrategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}
  selector:
    matchLabels: {{- include "rove.selector" $pod | nindent 6 }}
  template:
    metadata: {{- include "rove.podMetadata" $pod | nindent 6 }}
    spec:
      {{- include "rove.pod" $pod | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      containers:
        - {{ include "rove.nodeContainer" $pod | indent 10 | trim }}
      volumes:
        {{- include "rove.nodeSecrets" . | nindent 8 }}
        - {name: data, emptyDir: {}}
{{- end }}
