# Five rove nodes. UNTESTED: this manifest has never been applied to a Kubernetes cluster.
#
# No image is published. Put the static rove binary at /rove in one, and name it below. Then:
#   kubectl create secret generic rove \
#     --from-literal=admin-tokens=$(openssl rand -hex 24) --from-literal=emit-tokens=$(openssl rand -hex 24) \
#     --from-literal=read-tokens=$(openssl rand -hex 24) --from-literal=cluster-keys=$(openssl rand -hex 24)
#   kubectl create secret tls rove-tls --cert=FILE --key=FILE
#   kubectl apply -f kubernetes.yml
# The nodes take up a changed secret by themselves: see docs/operating/access.md.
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
      # If the cluster can't do without a stopping node, the node stays until others have verified copies of all its shards.
      terminationGracePeriodSeconds: 7200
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
            - --token-file=/secrets/admin-tokens
            - --emit-token-file=/secrets/emit-tokens
            - --read-token-file=/secrets/read-tokens
            - --cluster-key-file=/secrets/cluster-keys
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: peer, containerPort: 7700}
            - {name: http, containerPort: 7701}
          # A rollout copies nothing. A pod that is not back in five minutes is replaced, so keep its volume until `under_replicated` is 0.
          lifecycle: {preStop: {exec: {command: [/rove, restart, "1"]}}}
          readinessProbe: {httpGet: {path: /readyz, port: http, scheme: HTTPS}, periodSeconds: 2}
          resources: {requests: {cpu: 250m, memory: 256Mi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: secrets, mountPath: /secrets, readOnly: true}, {name: tls, mountPath: /tls, readOnly: true}]
      volumes:
        - {name: secrets, secret: {secretName: rove, defaultMode: 0440}}
        - {name: tls, secret: {secretName: rove-tls, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
