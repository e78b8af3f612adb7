# Somewhere to run the operator's commands, which reach each node by its name. It keeps the operator's
# keys in memory only, so deleting the pod takes them out of the cluster.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: operator
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: forewarn-operator }
  template:
    metadata:
      labels: { app.kubernetes.io/name: forewarn-operator }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 1
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: operator
          image: forewarn
          command: [sleep, infinity]
          env:
            - { name: FOREWARN_CLUSTER, value: /run/forewarn/cluster }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: run, mountPath: /run/forewarn }
            # `verify` and `replay` of a bucket make a copy of the state there.
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: tmp
          emptyDir: {}
        - name: run
          emptyDir: { medium: Memory, sizeLimit: 64Mi }
