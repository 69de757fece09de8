{{/* The pod of a forwarder or a relay. It also takes tool, which is its entry in the values, args and mounts. */}}
{{- define "rove.toolPod" -}}
{{- $tls := .root.Values.tls }}
{{- range .tool.flags }}
  {{- if regexMatch "^--(url|metrics|cursor)=" . }}
    {{- fail (printf "take %s out of flags, since the chart sets that" .) }}
  {{- end }}
{{- end }}
{{- $private := and $tls.privateCA (not $tls.byMesh) -}}
metadata: {{- include "rove.podMetadata" . | nindent 2 }}
spec:
  {{- include "rove.pod" . | nindent 2 }}
  automountServiceAccountToken: false
  containers:
    - {{ include "rove.container" (dict "root" .root "kind" .kind "requestMiB" .kind.memoryMiB) | indent 6 | trim }}
      args:
        {{- concat .args (.tool.flags | default list) | toYaml | nindent 8 }}
        - --url={{ include "rove.scheme" .root }}://{{ .root.Release.Name }}.{{ .root.Release.Namespace }}.svc:7701
        - --metrics=0.0.0.0:7702
        {{- if $private }}
        - --ca-file=/tls/ca.crt
        {{- end }}
      envFrom: [{secretRef: {name: {{ quote .tool.secret }}}}]
      ports: [{name: metrics, containerPort: 7702}]
      readinessProbe: {tcpSocket: {port: metrics}, periodSeconds: 2}
      volumeMounts: {{ concat .mounts (ternary (list (dict "name" "ca" "mountPath" "/tls" "readOnly" true)) list $private) | toJson }}
  {{- if $private }}
  volumes:
    - name: ca # without the private key
      secret: {secretName: {{ quote $tls.secret }}, items: [{key: ca.crt, path: ca.crt}]}
  {{- end }}
{{- end }}
