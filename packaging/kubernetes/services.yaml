# Gives each node its name, such as forewarn-0.nodes, for its peers and for operators.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # A node must reach its peers to become ready.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: forewarn }
  ports:
    - { name: peers, port: 8578, targetPort: peers }
    - { name: admin, port: 8611, targetPort: admin }
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: rpc
spec:
  selector: { app.kubernetes.io/name: forewarn }
  ports:
    - { name: rpc, port: 8545, targetPort: rpc }
