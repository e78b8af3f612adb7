apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: forewarn
spec:
  replicas: 9
  serviceName: nodes
  # No node is ready until all have started.
  podManagementPolicy: Parallel
  # For a node's cache to fill before an update takes the next.
  minReadySeconds: 20
  selector:
    matchLabels: { app.kubernetes.io/name: forewarn }
  template:
    metadata:
      labels: { app.kubernetes.io/name: forewarn }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A stop answers the calls in flight and hands over leadership.
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: forewarn }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: forewarn }
      initContainers:
        # Holds a pod with an empty volume until the operator has sent it a node's folder.
        - name: receive
          image: forewarn
          command: [sh, -c, "trap 'exit 1' TERM; until [ -d /var/lib/forewarn/node ]; do sleep 1; done"]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/forewarn }
      containers:
        - name: node
          image: forewarn
          envFrom:
            - configMapRef: { name: forewarn-settings }
            # The AWS_* variables, for an archive in S3.
            - secretRef: { name: forewarn-archive, optional: true }
          ports:
            - { name: rpc, containerPort: 8545 }
            - { name: peers, containerPort: 8578 }
            - { name: admin, containerPort: 8611 }
          # No CPU limit: throttling one node pauses every payment that it leads or checks.
          resources:
            requests: { cpu: "7", memory: 6Gi }
            limits: { memory: 6Gi }
          readinessProbe:
            httpGet: { path: /health, port: rpc }
            periodSeconds: 1
            # Outlasts an election, in which no node is healthy.
            failureThreshold: 3
          # Not /health: a node may copy state or wait for its peers for hours, and a restart helps neither.
          livenessProbe:
            httpGet: &live { path: "/health?live", port: rpc }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          startupProbe:
            httpGet: *live
            periodSeconds: 1
            failureThreshold: 600
          lifecycle:
            # The node serves on while the Service stops sending it clients.
            preStop:
              exec: { command: [sleep, "5"] }
          securityContext: *confined
          volumeMounts:
            - { name: data, mountPath: /var/lib/forewarn }
            - { name: record, mountPath: /var/cache/forewarn }
            - { name: run, mountPath: /run/forewarn }
      volumes:
        - name: run
          emptyDir: { medium: Memory, sizeLimit: 64Mi }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
    # Shows that `data` has gone back, so never restore it from a snapshot.
    - metadata: { name: record }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
---
# Planned work takes one node at a time, and none while another is not ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: forewarn
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: forewarn }
