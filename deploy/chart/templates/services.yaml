{{- $holders := dict "root" . "component" "holder" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes need each other before they are ready, and while they hand over
  selector: {{- include "rove.selector" $holders | nindent 4 }}
  ports: [{name: tcp-peer, port: 7700}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
spec:
  selector: {{- include "rove.selector" $holders | nindent 4 }}
  ports: [{name: tcp-api, port: 7701, targetPort: api}]
{{- if .Values.agents.enabled }}
---
# The restricted profile forbids a hostPort. This leads to the caller's own machine, or to another while that has no ready node.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-local
spec:
  trafficDistribution: PreferSameNode
  selector: {{- include "rove.selector" (dict "root" . "component" "agent") | nindent 4 }}
  ports: [{name: tcp-api, port: 7701, targetPort: api}]
{{- end }}
