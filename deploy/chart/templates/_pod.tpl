{{/* What all pods share. Each part takes a dict of root, component and the values of its kind. */}}

{{- define "rove.selector" -}}
app.kubernetes.io/name: rove
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "rove.podMetadata" -}}
labels: {{ merge (include "rove.selector" . | fromYaml) (.root.Values.podLabels | default dict) | toJson }}
annotations: {{ toJson .root.Values.podAnnotations }}
{{- end }}

{{- define "rove.pod" -}}
enableServiceLinks: false # their variables would begin with ROVE_
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson .kind.nodeSelector }}
tolerations: {{ toJson .kind.tolerations }}
priorityClassName: {{ toJson .kind.priorityClassName }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* This one also takes requestMiB. There is no limit on CPU, since a throttled node holds others up. */}}
{{- define "rove.container" -}}
name: rove
image: {{ required "set image, as in --set image=registry.example/rove:v0.1.0. None is published, so build one from deploy/Dockerfile" .root.Values.image | quote }}
command: [/rove]
resources:
  requests: {cpu: {{ .kind.cpu | quote }}, memory: {{ int .requestMiB }}Mi}
  limits: {memory: {{ add .requestMiB .kind.spareMemoryMiB }}Mi}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{- define "rove.claim" -}}
metadata: {name: data}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: {{ .kind.disk }}}}
  {{- with .kind.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
{{- end }}

{{/* This one takes the root. */}}
{{- define "rove.scheme" }}{{ ternary "http" "https" .Values.tls.byMesh }}{{ end }}

{{/* A workload's name. Kubernetes adds a hash to it for a label, and makes no pods if that has over 63 characters. */}}
{{- define "rove.name" }}
  {{- if gt (len .) 52 }}{{ fail (printf "the name %s has over 52 characters, so shorten a part of it" .) }}{{ end }}
  {{- quote . }}
{{- end }}
