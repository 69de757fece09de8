{{- /* A chart can't change other workloads, so each sidecar is a patch for one. */}}
{{- range $name, $sidecar := .Values.sidecars }}
{{- $pod := dict "root" $ "component" (printf "sidecar-%s" $name) "kind" $.Values.tools "requestMiB" $.Values.tools.memoryMiB }}
{{- $private := and $.Values.tls.privateCA (not $.Values.tls.byMesh) }}
{{- $mount := dict "name" "rove-spool" "mountPath" "/rove-spool" }}
{{- $env := list
  (dict "name" "ROVE_SPOOL" "value" $mount.mountPath)
  (dict "name" "ROVE_URL" "value" (printf "%s://%s%s.%s.svc:7701" (include "rove.scheme" $) $.Release.Name (ternary "-local" "" $.Values.agents.enabled) $.Release.Namespace))
  (dict "name" "ROVE_TOKEN" "valueFrom" (dict "secretKeyRef" (dict "name" $sidecar.secret "key" "ROVE_TOKEN"))) }}
{{- $agent := mergeOverwrite (include "rove.container" $pod | fromYaml) (dict
  "name" "rove-agent" "restartPolicy" "Always" "env" $env
  "args" (ternary (list "agent" "--ca-file=/tls/ca.crt") (list "agent") $private)
  "volumeMounts" (ternary (list $mount (dict "name" "rove-ca" "mountPath" "/tls" "readOnly" true)) (list $mount) $private)
  "securityContext" (dict "runAsNonRoot" true "runAsUser" 65532 "seccompProfile" (dict "type" "RuntimeDefault"))) }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "rove.name" (printf "%s-%s" $.Release.Name $pod.component) }}
  labels: {{- include "rove.selector" $pod | nindent 4 }}
data:
  patch: |
    spec:
      template:
        spec:
          securityContext: {fsGroup: {{ dig "fsGroup" 65532 $sidecar | int }}} # which lets the agent read other users' rings
          initContainers: [{{ toJson $agent }}]
          containers: [{{ dict "name" $sidecar.container "env" $env "volumeMounts" (list $mount) | toJson }}]
          volumes:
            - {name: rove-spool, emptyDir: {medium: Memory, sizeLimit: {{ dig "spoolMiB" 128 $sidecar | int }}Mi}}
            {{- if $private }}
            - {name: rove-ca, secret: {secretName: {{ quote $.Values.tls.secret }}, items: [{key: ca.crt, path: ca.crt}]}}
            {{- end }}
{{- end }}
