# Five rove nodes. UNTESTED: this manifest has never been applied to a Kubernetes cluster.
#
# No image is published. Put the static rove binary at /rove in one, and name it below. Then:
#   kubectl create secret generic rove --from-literal=ROVE_TOKEN=$(openssl rand -hex 24) \
#     --from-literal=ROVE_CLUSTER_KEY=$(openssl rand -hex 24)
#   kubectl apply -f kubernetes.yml
apiVersion: v1
kind: Service
metadata: {name: rove-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # founders must find each other before any is ready
  selector: {app: rove}
  ports: [{name: peer, port: 7700}]
---
apiVersion: v1
kind: Service
metadata: {name: rove}
spec:
  selector: {app: rove}
  ports: [{name: http, port: 7701}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: rove}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: rove}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: rove}
spec:
  serviceName: rove-peers
  replicas: 5
  podManagementPolicy: Parallel # founding needs every seed at once
  minReadySeconds: 30
  selector: {matchLabels: {app: rove}}
  template:
    metadata: {labels: {app: rove}}
    spec:
      terminationGracePeriodSeconds: 120 # SIGTERM makes a node hand its shards over
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532}
      affinity:
        podAntiAffinity: # two copies on one machine are one copy
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: rove}}
      containers:
        - name: rove
          image: registry.example/rove:VERSION
          command: [/rove, node]
          args:
            - --id=$(POD)
            - --data=/data/rove
            - --listen=0.0.0.0:7700
            - --advertise=$(POD).rove-peers:7700
            - --http=0.0.0.0:7701
            - --seeds=rove-0.rove-peers:7700,rove-1.rove-peers:7700,rove-2.rove-peers:7700
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom: [{secretRef: {name: rove}}]
          ports:
            - {name: peer, containerPort: 7700}
            - {name: http, containerPort: 7701}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          resources: {requests: {cpu: 250m, memory: 256Mi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
