{{/* What holders and agents share. The container also takes its kind's own args. */}}

{{- define "rove.nodeContainer" -}}
{{- $values := .root.Values }}
{{- $seeds := list }}
{{- range until 3 }}
  {{- $seeds = append $seeds (printf "%s-%d.%s:7700" $.root.Release.Name . (include "rove.peers" $.root)) }}
{{- end }}
{{- $args := concat .args (list
  "--id=$(POD)" "--data=/data/rove" "--listen=0.0.0.0:7700" "--http=0.0.0.0:7701"
  (printf "--seeds=%s" (join "," $seeds)) (printf "--memory=%dMiB" (int .kind.memoryMiB))
  "--token-file=/secrets/admin-tokens" "--emit-token-file=/secrets/emit-tokens"
  "--read-token-file=/secrets/read-tokens" "--cluster-key-file=/secrets/cluster-keys")
  (ternary (list "--set-token-file=/secrets/set-tokens") list $values.setTokens)
  (ternary (list "--plain-http") (list "--tls-cert=/tls/tls.crt" "--tls-key=/tls/tls.key") $values.tls.byMesh) }}
{{- $flags := concat ($values.flags | default list) (.kind.flags | default list) }}
{{- range .kind.flags }}
  {{- if regexMatch "^--(pending-timeout|retain|retain-idle)=" . }}
    {{- fail (printf "move %s to the top-level flags, since it holds only once all nodes have it" .) }}
  {{- end }}
{{- end }}
{{- range $flag := $flags }}
  {{- if regexMatch "^--(no-shards|stays)(=|$)" $flag }}
    {{- fail (printf "take %s out of flags, since holders need shards and agents keep no disk" $flag) }}
  {{- end }}
  {{- if hasPrefix "--zone=" $flag }}
    {{- fail (printf "take %s out of flags, since zones come from holders.zoneLabel" $flag) }}
  {{- end }}
  {{- range $args }}
    {{- if eq (splitList "=" . | first) (splitList "=" $flag | first) }}
      {{- fail (printf "take %s out of flags, since the chart sets %s" $flag .) }}
    {{- end }}
  {{- end }}
{{- end -}}
{{ include "rove.container" (dict "root" .root "kind" .kind "requestMiB" (mul 2 .kind.memoryMiB)) }}
args: {{- concat (list "node") $args $flags | toYaml | nindent 2 }}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
ports:
  - {name: peer, containerPort: 7700}
  - {name: api, containerPort: 7701}
# There is no liveness probe. A node exits by itself at a fault, and may rightly wait long for its disk or its peers.
readinessProbe:
  httpGet: {path: /readyz, port: api, scheme: {{ include "rove.scheme" .root | upper }}}
  periodSeconds: 2
  timeoutSeconds: 2
# The Services stop leading here before the node stops.
lifecycle: {preStop: {sleep: {seconds: 3}}}
volumeMounts:
  - {name: data, mountPath: /data}
  - {name: secrets, mountPath: /secrets, readOnly: true}
  {{- if not $values.tls.byMesh }}
  - {name: tls, mountPath: /tls, readOnly: true}
  {{- end }}
{{- end }}

{{/* These two take the root. */}}
{{- define "rove.peers" }}{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc{{ end }}

{{- define "rove.nodeSecrets" -}}
- {name: secrets, secret: {secretName: {{ quote .Values.secret }}, defaultMode: 288}} # 0440
{{- if not .Values.tls.byMesh }}
- {name: tls, secret: {secretName: {{ quote .Values.tls.secret }}, defaultMode: 288}}
{{- end }}
{{- end }}
