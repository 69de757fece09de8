{{- $holders := .Values.holders }}
{{- $args := list "--stateful-set" (printf "--advertise=$(POD).%s:7700" (include "rove.peers" .)) }}
{{- with $holders.zoneLabel }}
  {{- $args = concat $args (list "--zone-of=$(MACHINE)" (printf "--zone-label=%s" .)) }}
{{- end }}
{{- $pod := dict "root" . "component" "holder" "kind" $holders "args" $args -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "rove.name" .Release.Name }}
  labels: {{- include "rove.selector" $pod | nindent 4 }}
spec:
  # The pods' template must not depend on this, or a change of it would restart them all.
  replicas: {{ int $holders.replicas }}
  serviceName: {{ .Release.Name }}-peers
  podManagementPolicy: Parallel # founding needs every seed at once
  minReadySeconds: {{ int $holders.minReadySeconds }}
  selector:
    matchLabels: {{- include "rove.selector" $pod | nindent 6 }}
  template:
    metadata: {{- include "rove.podMetadata" $pod | nindent 6 }}
    spec:
      {{- include "rove.pod" $pod | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-holder
      terminationGracePeriodSeconds: {{ int $holders.stopSeconds }}
      affinity:
        podAntiAffinity: # two copies on one machine are one copy
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "rove.selector" $pod | nindent 18 }}
      {{- with $holders.zoneLabel }}
          preferredDuringSchedulingIgnoredDuringExecution: # a new pod goes to the zone with the fewest
            - weight: 100
              podAffinityTerm:
                topologyKey: {{ quote . }}
                labelSelector:
                  matchLabels: {{- include "rove.selector" $pod | nindent 20 }}
      topologySpreadConstraints:
        - topologyKey: {{ quote . }}
          maxSkew: 2 # with 1, a pod whose volume is in a fuller zone could not come back
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- include "rove.selector" $pod | nindent 14 }}
      {{- end }}
      containers:
        - {{ include "rove.nodeContainer" $pod | indent 10 | trim }}
      volumes: {{- include "rove.nodeSecrets" . | nindent 8 }}
  volumeClaimTemplates:
    - {{ include "rove.claim" $pod | indent 6 | trim }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "rove.selector" $pod | nindent 6 }}
