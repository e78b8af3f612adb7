apiVersion: v1
kind: Namespace
metadata:
  name: forewarn
  labels:
    pod-security.kubernetes.io/enforce: restricted
