# Lends a Kubernetes cluster's idle cores. Set the image and --server, and create the secret first:
#   kubectl create secret generic sparecast-worker --from-file=join.token --from-file=ca.crt
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: sparecast-worker
description: Any other pod preempts these, and they preempt none.
# The lowest value. Below -10, the cluster autoscaler also adds no node for these pods.
value: -2147483648
preemptionPolicy: Never
globalDefault: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: sparecast-worker
spec:
  replicas: 10
  selector:
    matchLabels: {app.kubernetes.io/name: sparecast-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sparecast-worker}
    spec:
      priorityClassName: sparecast-worker
      # Longer than --grace-period.
      terminationGracePeriodSeconds: 7
      automountServiceAccountToken: false
      enableServiceLinks: false
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: sparecast-worker}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: registry.example/sparecast:0.5.0
          args:
            - worker
            - --server=https://sparecast.example:8100
            - --join-token-file=/etc/sparecast-worker/join.token
            - --ca-file=/etc/sparecast-worker/ca.crt
            - --grace-period=5s
          resources:
            # The small CPU request gives a small cgroup weight. The limit sets the number of slots.
            requests: {cpu: 10m, memory: 1Gi}
            limits: {cpu: "4", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/sparecast-worker, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: sparecast-worker, defaultMode: 0440}
